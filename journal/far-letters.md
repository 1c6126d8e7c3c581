# Letters that go far

With [dead links](dead-links.md) dealt with, the letters near a storm's p99 are those that cross the coast. Figures are ms, from the simulator, with 1,000 nodes for 60 s, pooled over two seeds.
Tables are of different commits, so compare rows only within one.

## Losses

Two in three of those letters lost a packet on a radio, for 24 to 29 ms in the mean. An earlier prototype sent all signals twice, for 1.9 kB a letter and no clear gain.
But only far letters make the tail, and a sender can tell those by the voltage of their anchors.

| Twice across idle radios, beyond this multiple of the landmarks' mean distance | p99 | Bytes a letter | Packets |
|---|---|---|---|
| Never | 401 | 8,855 | 187 |
| 1.2 | 398 | 9,054 | 186 |
| **1** | 390 | 9,369 | 189 |

0.8 gained 1 ms more, for 270 bytes. Receipts were then left out, which saves about 130. A hurricane's p99 falls from 498 to 475, for 480 bytes.
At load 40 the sender's ration holds the cost to 80 bytes, and p99 goes from 411 to 407. These rows include a signal's going ahead of a body on an idle link.

A timeout of two deviations in place of three gained about 4 ms. Real processes are woken later than simulated ones, and that was not measured, so it is left out.

## Longer paths

Each hop costs about 2.5 nepers whatever its delay, which is worth 20 ms, and a [cable's length](cable-length.md) allows for 500 bytes. So short packets take an uplink of 33 ms where two radios would be quicker.

| Length in nepers | Calm: mean | Calm `social`: mean | Control B/s |
|---|---|---|---|
| **1 + time for 500 bytes / 8 ms** | 210 | 482 | 12 |
| 1 + 200 bytes / 8 ms | 212 | | 12 |
| 1 + 200 bytes / 5 ms (150 on `social`) | 207 | 453 | 14 |
| 1 + 200 bytes / 3 ms | 203 | | 19 |
| 150 bytes / 4 ms, and at least 1 | | 440 | 13 |

Those are single runs. The last took a storm's p99 from 396 to 380, but load then gathers on slow radios:

| | Today's | 150 bytes / 4 ms | 300 bytes / 4 ms |
|---|---|---|---|
| Storm: p99 | 396 | 380 | 388 |
| A ramp at load 48, 61 and 73: p99 | 577, 589, 609 | 593, 641, 702 | 568, 595, 635 |
| Its control B/s at load 61 | 48 | 282 | 85 |
| Load 40: p99; control B/s | 407; 45 | | 415; 93 |

No gain may cost the wait under load, so the length stays. It would also reach its cap at half the delay, which leaves a ruined link better than a long detour.

Footprints could shorten the way past an anchor, since a path is straight near its start. None of these is clear of the noise, so none was kept:

| | Storm: p99 | `social`, one seed |
|---|---|---|
| Answers retrace questions | 390 | 728 |
| Bodies leave footprints too | 388 | 736 |
| And an answer follows the fields for the first half of its way | 382 | 763 |
| Or wherever it is in its destination's own field | 387 | 749 |

Fragments would pipeline a body's airtime, which was 53 to 58 ms near p99. The body now travels beside the question, so they were not built.

## What is left

Single runs on unseen seeds. The floor is for three crossings, with no look-up.

| Mean near p99 | Storms of 2,000 | `front` | `social` | `slow` | Hurricane of 4,000 |
|---|---|---|---|---|---|
| Least delay, with the look-up and two keepers | 207; 216 | 212 | 377 | 171 | 251 |
| Longer path | 88; 88 | 53 | 226 | 103 | 124 |
| Airtime | 92; 84 | 89 | 38 | 93 | 143 |
| Queues and resends | 25; 17 | 11 | 19 | 18 | 77 |
| Dead links, stranded | 3; 11 | 21 | 42 | 42 | 48 |
| Syncs | 20; 20 | 20 | 20 | 23 | 20 |
| Repeats, and waits for a route | 9; 4 | 15 | 116 | 274 | 187 |
| p99 | 442; 438 | 420 | 813 | 694 | 828 |
| Over the floor | 1.57; 1.46 | 1.40 | 2.05 | 2.45 | |

In a storm, failures no longer count. What grows with size is the longer path, from about 53 ms at 1,000 nodes to 88, and the airtime of its further hops. The way past an anchor is the likely cause.

A hurricane of 1,000 had 14 ms of queues near p99, and 25 of repeats and waits. At 4,000 those are 60 and 187. Of its 260 slowest letters, 153 were offered in the 6 s from the blackout's start,
42 in the first 2 s of the restart, and 31 in those of the heal. In the stories that were read, look-ups circled in dead landmarks' fields, and packets queued on the first links to heal.
