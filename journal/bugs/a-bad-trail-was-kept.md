# A trail that led through the poser was kept

**Found by** `TestMailGetsPastAPoserOfEitherEndOnEitherWay`, when a longer record moved its dice. It had passed by luck. Every figure here is from the simulator.

**Cause.** The poser was on the quickest way, so the first [trail](../posers-and-trails.md) led through it. The sender's search for a faulty relay then got some pieces round it, but lost about half, as the poser also drew those that had gone round.
Each piece that arrived ended the 20 s of silence that the next call needed. And a sender that had found a way round kept to it, so it hardly tried a new trail.

**Fix.** A sender tries each new trail at once, and forgets its search. A beacon shows that the name is up, so 2 s of silence on its trail are enough for the next call. That holds for four calls while the trail lasts.

Each build played the test's 15 cases on 40 seeds.

| Build | Runs whose second letter took over 10 s | Slowest first letter |
|---|---|---|
| Before | 12 of 600 | 123 s |
| New trails are tried at once, and a silence that begins on one needs 2 s | 1 | 124 s, and one case went from 42 to 80 s |
| A new trail also shortens a silence that is under way, with a wait that doubles | 0 | 41 s |
| **The same, but only four such calls** | 0 | 41 s |

The third had no bound: each call renews the trail, so an honest pair on a lossy way could have called for ever. That is reasoned.

**Cost.** Up to one more beacon in these runs. Nothing changes before a first call: the reports of three hurricanes (`gen --nodes 500`, seeds 71 to 73) are the same byte for byte, and have no beacon.

**Tests.** That test now plays 12 seeds of each case, and gives the first letter one minute in place of four. `TestCallsGrowRareIfEveryTrailFails` holds the bound.
