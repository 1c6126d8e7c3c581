# A live landmark's field counts down for nine seconds

Traced, and not cured. It breaks no promise.

**Symptom.** On real processes, `harborline.py --nodes 1280 --seconds 90 --weather hurricane --seed 950402` had a p99 of 3,487 ms from 20 to 30 s. The blackout is from 18 to 20 s.
The simulator has 2,065 ms there at d95c0f7, and one letter of 8.3 s. The rest is from the simulator, with the scenario cut at 30 s.

**Cause.** The blackout leaves 93 of one town's 267 nodes alive, in chains of radios. All 15 letters over 1 s have an end there.

- Ten were offered within a second of the last death or before it. Their look-ups and questions met dead landmarks and links that had yet to be given up.
- Five were offered 3 to 7 s after it, in the largest town, which had lost no node. Their packets wandered in that town until they had used up their slips.

A log of every change in the landmarks' levels shows why. One landmark had survived, but was now about 20 nepers further from the large town. That town's 616 nodes went on propping up each other's voltages:

| Seconds after the blackout's start, roughly | 4 | 6 | 8 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|
| Median distance in the town, nepers | 43 | 45 | 47 | 48 | 50 | 62 |
| Homes that had withdrawn the field | 10 | 20 | 43 | 352 | 515 | 132 |
| The commonest epoch | 1 | 2 | 3 | 3 | 3 | 4 |

A dense town falls by about a neper for each round of adverts. While [landmarks are dying](../fewer-packets.md), a round takes a second.
The allowance of 6 nepers should end the count, but the landmark is alive and answers requests for epochs. Each new epoch renews the allowance, also of a node whose level is still an echo.

| One seed | p99 from 20 to 30 s, ms | Letters over 1 s | Over 2 s | Packets a letter |
|---|---|---|---|---|
| Before | 2,065 | 15 | 10 | 283 |
| No slow beat while landmarks are dying | 1,528 | 14 | 5 | 328 |
| Take an epoch only from a friend above | 2,133 | 16 | 11 | 290 |
| Or only from about the highest | 1,347 | 16 | 9 | 298 |
| **[The request retraces the answer](../races.md)** | 1,676 | 13 | 8 | 287 |
| That, and an allowance of 2 nepers while landmarks are dying | 1,623 | 13 | 8 | 283 |
| That, and a wanted fall is urgent while they are | 1,750 | 12 | 8 | 305 |
| **That, with races and the other small fixes** | 1,695 | 10 | 6 | 285 |

The window has 705 letters, so its p99 is the eighth slowest, and the counts say more. The only change of the fields that clearly lowered them costs 16% more packets, in the seconds when processors are shortest. So the fields were left alone.

A cure would keep each friend's epoch beside its level, and after a withdrawal believe only offers of the new epoch, as Babel does. That takes a bit in every cell, and was not tried.
