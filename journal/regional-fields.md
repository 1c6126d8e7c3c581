# What a hamlet does costs far nodes nothing

## The problem

Each hamlet that lost its fibre had a landmark whose field every node heard come, move and go. In the real hurricane of 40,000 that made 549 landmarks where 317 were needed, and the nodes' share of the cores rose from 14% to 35% while only fibres failed.
[The manual](../internal/mesh/README.md#stubs-behind-very-thin-links) describes what was built. All figures here are simulated.

## Two designs

A study gave such a field a **horizon**: one more number in its adverts, just beyond the furthest of the stub's exits. One exit of each group copied the stub's page and listed its names. With four groups a region was half of 6,000 nodes, an older node anywhere in it undid it, and four ties crossed the radio.

Here the outer gate **lowers the field** to the level of its own, so it ends at the noise floor like any home's. That needs no new number, and nodes of 0.7 outside the stub stop it without knowing why. The gate's field is known to reach its anchors, so one of those is the warden of all groups, and gets the names in one packet.
A region had 200 to 1,200 of 3,000 nodes, mostly about 500. It grows as a home's field does, so it should be 2 to 3% of 40,000 (reasoned).

Three parts of the study were kept: a stub's nodes keep their reach, its landmark retires at the mend, and a pocket elects none.

## Figures

`coast.py --nodes 3000 --only fibres --seconds 100 --keep 10`, with `--groups 4`, on seeds 1 to 3. The first two rows are of 8e5b627e, and the others of a later main.

| | Packets a message | Crossing p99, s | Control on a radio: first minute; later, % | Late |
|---|---|---|---|---|
| Before | 1,185; 1,095; 1,272 | 10.7; 8.7; 12.3 | 4.7 to 5.2; 3.9 to 6.8 | 0 |
| Horizons, with the three parts | 716; 884; 841 | 11.0; 18.9; 14.6 | 4.9 to 7.9; 3.5 to 5.5 | 1 |
| Before | 1,149; 1,153; 1,304 | 8.6; 7.8; 9.1 | 4.5 to 5.2; 3.7 to 6.8 | 0 |
| Lowered fields, with the three parts | 602; 657; 637 | 8.6; 8.8; 9.4 | 3.3 to 3.9; 2.6 to 2.8 | 0 |

A landmark that a hamlet already had now dies in one flood, of 37,000 to 68,000 adverts, and causes none at the mend. The parts were not measured apart in the final design. The first draft, with no pockets and no retiring, had 1,112 packets on seed 1, and 772 with them.

Each pair is before and after, for the first version that landed, except the last three rows, whose "after" also has half an hour of other changes.

| | Packets a message | p99, ms | Across a radio, since its way was up: p99, s | Late |
|---|---|---|---|---|
| Storm of 1,000 | 126, 125; 126, 126; 129, 129 | 360, 358; 323, 324; 388, 388 | | 0, 0 |
| `shapes.py radio`, 1,200 | 136, 120; 127, 115; 129, 113 | 1,723, **1,775**; 1,558, **1,659**; 1,355, **1,487** | 5.5, 5.0; 4.0, **4.7**; 3.4, **4.0** | 0, 0 |
| `coast.py`, 3,000, starved; p99 with no radio | 223, 207; 251, 247; 240, 216 | 644, 593; 1,216, 1,218; 831, 806 | 16, **21**; 20, **23**; 19, **23** | 0, **4** |
| `coast.py --nodes 1500 --keep 100`, seeds 3 and 4 | | 509, 513; 498, 505 | 15, 16; 27, **43** | 2, **9** |
| Plain hurricane of 600 | 129, 126; 144, 142; 125, 123 | 311, 311; 333, 337; 288, 291 | | 0, 0 |
| The islands, two dice | 251, **269**; 242, **269** | 19,093, 17,991; 23,705, 17,969 | | 56, 31 |

**So mail across a radio has become slower after an outage.** In the one seed that was read, the late letters waited up to 8 s at each crossing of a 3 kbit/s radio. A hamlet's landmark now mostly begins with an empty book and asks across for every name, which may be why. That was not shown.

With real processes, three hamlets of four homes (new, mixed, and all 0.7) lost and regained their fibres beside a town with none, half, all landmarks or most nodes on 0.7. No letter took over 8 s.

## What failed, and wrong guesses

- **A lowered field revived the dead one.** A node in the region took an echo from before the cut, and passed it on with the live epoch. One landmark cost 566,000 adverts. Such a node now needs a newer epoch for a field at full height. Trusting an echo with a gate's label did the same again.
- **A makeshift mark told only downhill leaked.** Friends above followed an unmarked echo out by the mended fibre.
- **A home that still held the world's dying fields shunned its own hamlet's landmark,** and was never told again. It now asks.
- **Wards as upkeep waited 15 to 30 s** behind the stale hellos of the cut. They now queue with look-ups.
- **Fetching a ward's record only when asked** made a sweep call homes silent in a hamlet that never had a fibre. The warden now fetches those that a book lacks, in a twelfth of the radio.
- **A town on one bridge looks like a pocket** until its fields have widened past the mouth, and so does one that has lost its landmarks.
- **In a chain of 17 small towns on thin bridges,** wardens and landmarks changed again and again, and 1 to 16 letters were late where none had been. Regions and pockets now need 16 landmarks within reach of links of 64 kbit/s.
- **Retiring a landmark that everyone had heard** left senders with no anchor for 30 s. Only a regional one retires at the mend.
- **Waiting 40 s for a warden was too long.** In the real run of 40,000, two letters came about that long after their hamlets' cuts, which fits a field that fell short but was not traced. A relay now reports that on the second try.
- **Mail for a hamlet followed the echo of its home's own field,** even at the warden. In that run two hamlets got nothing for 30 s, while hundreds of such echoes lingered. A test with a planted echo lost its letter too. An address that names a warden now ignores that field outside the stub. That this was the run's cause is inferred.

## What is left

- A radio that must refuse all mail is still heard everywhere, until its stub ends. Lesser loads are heard only in the region, and by senders that the gate tells.
- A sender on 0.7 outside the region does not know that the way is thin until the gate tells it.
- The lowest ranks serve before any pocket is known: three or more hamlets kept a landmark among 3,000 nodes.
