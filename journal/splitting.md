# Splitting that pays, and prices that cost few adverts

Figures are from the simulator with `voltmesh-lab ramp`, one run a seed, unless they say otherwise. Other parts changed between the tables.

## The problem

One stream of 800-byte letters between two towns of 100, over bridges of 250, 250, 500 and 1,000 kbit/s, held half of its ceiling of about 271 letters a second.
And near the coast's limit, prices took the mean link's control traffic from 10 B/s to between 550 and 870.

| Cause | Change |
|---|---|
| A dead band of one neper is a factor of e in a split, and it was told on the tick. | A busy name's fields tell a quarter of a neper at once. The level is exact and the sag is rounded, so the wire is as it was. |
| A body changes from one anchor's field to another's, and then to its destination's at a rim that has one way in. Each change moved the whole stream. | The busy name widens its own field over the hot links. There is then one field. |
| A price that moves every 0.5 s is too late for one stream, which swung between bridges every second or two. | Steps of 0.1 s at a node with a busy name, and a queue adds to the price at once. |
| Prices rose until a ceiling, and fell at a fixed pace. | The use at which a price rests grows with the price. |
| Any change of a price crossed the dead band of every field together. | Notches of 4 nepers, with a threshold for each field, and a play of one neper. |

## What each step gained

Letters a second that the stream held, the mean of seeds 1 to 6, with the control traffic there in B/s.

| | Held | Control |
|---|---|---|
| Before | 140 | 28 |
| Fine sag in busy fields | 152 | 46 |
| And the wide field | 182 | 73 |
| And notches | 180 | 78 |
| And the resting use | 188 | 64 |
| And steps of 0.1 s | 224 | 93 |
| And twice the damping, and no rerouting of short queues | 228 | 100 |
| And half the gain | 241 | 74 |
| The row of 228 without the wide field | 174 | 61 |

These did no better: an eighth of a neper (207 against 224) or a half (222 against 228), a price from 30% use (196 against 207) or from 65% (228),
and cables that make up no sag in a busy field (205 against 207).

| Seeds 11 to 16, not used in tuning | | Mean |
|---|---|---|
| Before | 65, 128, 162, none, 89, 70 | 86 |
| Now | 253, 249, 265, 261, 278, 277 | 264 |
| One change earlier | 253, 249, 265, 261, 252, 251 | 255 |
| That, but always the strongest link | 253, 128, 214, 182, 173, 70 | 170 |
| And queues do not weaken it either | 65, 93, 135, 124, 133, 80 | 105 |

The last window of a ramp has a growing queue, so a steady stream holds less than this. The strongest link does so well because quick prices share its time.

## Many writers

| The coast of 1,000, seed 9: p99 in ms; control in B/s | About load 73 | 84 | 96 |
|---|---|---|---|
| Before | 743; 220 | 1,302; 412 | unread; 732 |
| Notches, play and the resting use | 675; 43 | 765; 132 | 1,339; 213 |
| And no haste for a sag that deepens by 2 nepers | 657; 55 | 731; 100 | 1,388; 270 |
| Twice the gain, and every queue counts fourfold (23b7e46) | 630; 192 | 878; 338 | 1,515; 523 |
| **Only a queue beyond 0.15 s counts heavily**, in windows half as long | 628 to 645; 46 to 106 | 811 to 980; 138 to 213 | 1,002 to 1,419; 241 to 342 |

At load 96 an outlying bridge is 100% full, with 72% bodies and 23% receipts and questions. Seed 21 held load 96, where its ramp ended, with a p99 of 403 ms on the fourth row's code.

The third row was too slow for a load that comes at once. With 550 letters a second across the four bridges, the first 3 s had a p99 of 1.5 s or more and the next 0.9 s or more, against 1.1 and 0.4 to 0.8 before.
The haste for a deep sag made no difference to that. The fourth row cured it (0.8 to 1.1, then 0.46), but chased queues that were only chance. The last has 1.2 to 1.5, then 0.5 to 0.8.
Load 70 all at once on seed 9 has a p99 of 641 to 738 ms in each window, and 30 to 73 B/s.

Notches of 6 or 8 nepers, a play of 2, and less damping saved little, and the wide notches cost p99. Where every node is near the bridges, as in two towns of 100, control traffic still reaches 230 to 500 B/s at the limit.

## A backlog on a stream

After a bridge's node was killed at 220 letters a second, the wait grew without end though the bridge was back. The sender's window was four times the pipe, so every bridge had a standing queue and
the highest price, and nothing was left to split by. Overtaken pieces were then sent again.

| The last windows, 30 s after the kill, on three seeds | p99, s | Copies a letter |
|---|---|---|
| A full window | 10 or more, and rising | 1.12 to 1.20 |
| A ceiling for the price that grows with the logarithm of the queue | 7 or more | 1.14 to 1.17 |
| Marks take a third off the window | 7 or more | 1.02 to 1.10 |
| A window of the rate times two round trips and 0.3 s | 7 or more | 1.02 to 1.05 |
| **With 0.12 s** | 0.5 to 3.4, and falling | 1.00 |

A link that had just returned also had no price for 5 s, and took the whole stream meanwhile.

## On real processes

160 processes shared four cores. The stream rises to 220 letters a second in 40 s. At 60 s the far end of one bridge is killed for 5 s. Each row is one run.

| The bridge that fails | p99 from 40 to 60 s, ms | In the two 10 s after the kill | Refused | Before, from 40 s on |
|---|---|---|---|---|
| 250 kbit/s | 364 to 400 | 1,843; 1,362 | 0 | 3,023 refused |
| 500 | 365 to 564 | 5,738; 5,795 | 0 | 4,880 refused |
| 1,000 | 585 to 597 | 5,255; 5,189 | 0 | 4,394 refused |

No run of the new code had a violation. **Wrong guess:** the first runs stalled at 140 letters a second, and lag was blamed for switching prices off. It was the lab's client, which makes one offer at a time for each pair
of ends. These runs used a copy of it that puts the rows that are due into one batch.

## A fault that notches brought

A field that falls by 4 nepers at once leaves every node behind the link looking like a way round. A letter beside a throng went from leaf to leaf until it was given up, and took 2.1 to 2.5 s.
Haste for the sag did not help. Now a packet that has slipped three times follows the voltages without prices, which are at rest.

## Options from earlier prototypes

They were built on 891f273, where two seeds held 125 and 151.

| | Held | Why not |
|---|---|---|
| Fine sag, the sum of the anchors' fields, and a rim that catches only a share of the packets | 216; 230 | Four times the control traffic, a new unit on the wire, and two more ways to route. Alone they held 161; 169, 161; 151 and 125; 219. |
| A gentler leak, with admittance by capacity | 109; 101 | It also cost 6 to 7% of the calm p99. |
| Multiplicative weights | 125; 120 | Without fine sag no rule for prices helps. |
| All small fields 8 nepers wider | 161; 149 | Everyone pays. |

With many writers, splitting cannot gain much: the strongest link with prices already fills the bridges (860; 762 letters a second, against 795; 762).
