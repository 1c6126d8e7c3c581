# Three kinds of slow resume

Promise 6 gives mail 30 s to flow again. Three findings seemed to threaten that. No run below was late, and no code was changed.
Each figure is of one run, at 548e53e unless another commit is named.

## Late mail in a mixed town: not reproduced

[Three runs of 200 real processes](../races.md), a quarter of them on 891f273, had late mail. They had one core, which other work shared. Their reports were not kept.

| Real processes, 60 s | On 891f273 | Cores | p99, ms | Slowest resume, s |
|---|---|---|---|---|
| Three storms of 120 at load 3 | A quarter | Four, shared | 301, 311, 290 | 2.2, 3.9, 4.1 |
| A hurricane of 120 at load 3 | Half | Four, shared | 7,336 | 9.6 |
| A storm of 200 | A quarter | Four, shared | 437 | 4.6 |
| The same | A quarter | One, with three busy loops | 815 | 4.6 |
| The same | None | One, with three busy loops | 878 | 5.2 |

None had a violation. The hurricane's slowest resume and its ten slowest rows were of one wiped shelter, which waited 9 s for a friend beyond the split, as it must.

So nothing points at mixed towns. A starved core is the likely cause, but is not proved: the busy loops slowed the cold start to 78 s, and still made no mail late.

## Nine seconds at 1,280 nodes: the price of the turns

Real hurricanes of 1,280 resume within 9 s, and took 4 to 5 at 891f273. `harborline.py --nodes 1280 --seconds 90 --weather hurricane --seed 950401` shows the same in the simulator.

| Slowest resume, s; p99 from 60 to 70 s, ms | 40 nodes to a core | Work takes no time |
|---|---|---|
| As it is | 9.3; 400 | 5.7; 400 |
| `lookAgain` takes no turn | 7.6; 428 | 5.2; 411 |
| Turns are always brief | 3.3; 380 | 5.1; 401 |

- **Wrong guess:** that look-ups wait up to 8 s in `lookAgain`. With shared cores, all 179 pairs that were looking had their route within about 2 s of the heal.
- **Cause:** the [outbox's long turn](../turns.md). The slowest pair had its route after 1.1 s, and was then told to wait 7.9 s. Its letter had waited 40.5 s, and 2 + 40.5 / 6 is 8.8.

Long turns begin at a slowness of 20 ms, which is only 2 ms of lag, seen once. That sender had 36 ms as the adverts passed, and 2 ms when its turn came. So mostly idle processors pay too.
That is as designed, but at this size it bought nothing. A higher threshold would need a real run of 40,000, where the turns do gain.

## The three hurricanes of 40,000

Their slowest resumes have three different causes. These figures are from the [real runs'](../real-hurricanes.md) histories and notes.

| Run | Slowest, s | Cause |
|---|---|---|
| b6c0559 | 28.9 | The restart, and not the heal. The destination's machine was 80% busy before any fault, and 92 to 96% after it. The node was still catching up 25 s after its start. Of 175 letters from before the restart that arrived 20 to 55 s after it, 156 were for that machine. |
| dfb38b9 | 27.3 | **Still unknown:** the [four pairs](../first-links-back.md) that had a route, and got no answer for 14 s or more. |
| fb58696 | 19.5 | The last turns. |

### The last run

45,755 pairs had mail waiting at the heal. Their resumes end at an edge, with no stragglers:

| Second after the heal | 15 | 16 | 17 | 18 | 19 | Later |
|---|---|---|---|---|---|---|
| Pairs, fb58696 | 1,662 | 1,406 | 270 | 142 | 16 | 0 |
| Pairs, dfb38b9 | 1,586 | 1,138 | 128 | 70 | 6 | 16 |

The slowest 25 had all waited 96 to 105 s, with a deadline of an hour. A turn is 2 s and up to a sixth of the wait, so mail from the split's first seconds goes last.
The notes of the slowest five say `name` at every look, which is also what a letter says while it waits for its turn. It is no timer of 120 s, and no deadline: a near deadline shortens the turn.

The four pairs' pattern did not come back. No letter expired that had over 7 s left at the heal. At dfb38b9, 17 did.

### The four pairs: not reproduced

Two simulations had a split of 105 s, four groups and 40 nodes to a core. In each, 3,000 pairs were to write across the split within 4 s of its start, with a deadline of 120 s, and again later.

| | Slowest resume, s | Longest from a turn to the pair's last timeout, s |
|---|---|---|
| 1,500 nodes at a strain of 4 | 14.5 | Under 2 |
| 2,000 at a strain of 7, with a blackout 16 s before the split | 18.1 | Under 3 |
| The same at dfb38b9 | 17.9 | Under 6 |

The old code does not show the pattern either, so its absence from the last real run is no proof of a cure. (That run of dfb38b9 had one wrong age. The later code had none.)

## A thin margin: a timeout outlives its cut

In the run of 2,000, about 50 of 2,400 waiting pairs came to the heal with a timeout of 4 to 10 s, where about 1 s is usual. All but two had written in the lag after the blackout.
By reading, they measured a slow answer then, and `wasCut` keeps the round trip. With no blackout, no timeout was over 1.5 s.

A turn takes no account of that. One pair left 17.5 s after the heal with a timeout of 10 s, and lost nothing. **By arithmetic, one lost datagram would have made that 28 s, and two would break the promise.**

Two such timeouts would also fit the four pairs' waits. But two of those pairs had had no answer to measure, so it does not explain them all.

Two cures are untried: forget the round trip when a way has been gone for long, or shorten a queue's longest turn by two of its timeouts. The second touches only the turns.
The first would also affect thin links, whose long round trips are true.
