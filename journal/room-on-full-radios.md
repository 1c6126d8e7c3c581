# Room on full radios, and refusals with no overload

All figures are from the simulator. This is F177, KT5, and the senders' part of KT4.

## The islands (F177)

2,000 nodes on six islands, joined by radios of 96 kbit/s. A split heals into a burst, and two radios are full for 35 s each way. Late letters there swing from 15 to 137 with the dice, since the radios are within a tenth of what they can carry.
So each packet on the bridges was counted by kind, in 100 s of that scenario, and then in a pair of islands of 200 nodes that plays in 15 s.

| Cause | Seen as | Change |
|---|---|---|
| Mail that had waited out the split asked as signals on any thin way, before a link could show a load. | Signals get no notices, and the answers waited 3.7 s behind them. 950 of 2,200 questions were repeated; 0.6 repeats hardly any. | Such mail takes the backlog's lane on ways of 64 kbit/s or more, as on fast ones. |
| A radio counted as roomy until a queue stood. | Introductions and riders took a tenth of it, which made the queue. | A roomy link that has a price has the first load. |

| The pair of islands | 0.6 | Before | After |
|---|---|---|---|
| A burst alone: p99, s; kB on the bridges | 3.7; 2,868 | 11.4; 3,351 | 4.1; 3,025 |
| A heal into a burst, two seeds: p99, s | 20.5, 19.4 | 26.6, never (83 refused) | 14.3, 17.4 |
| Its kB | 1,536, 1,504 | 1,823, 1,638 | 1,637, 1,597 |

| The 100 s of the six islands: late; refused | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 0.6 | 6; 12 | | |
| Before | 137; 35 | 48; 11 | |
| After | 25; 13 | 5; 12 | 88; 193 |

The whole scenario was played once afterwards, with the links' measured rates too. **Seed 1 has 75 late and 239 refused, where it had 30 and 17.** Seed 2 had 17 and 13, and 0.6 has 5 and 8, and 4 and 8.
Runs fall into two kinds, with about a dozen refusals or with hundreds. Whether these changes make the second kind more common is not known.

The pair shows what is left in small. At 24 letters a second (`TestIslandsThatHealIntoAFloodDeliverInTime`, an expected failure), two seeds have 8 and 6 late letters, and refuse 35 and 28. Before, those were 4 and 1, with 320 and 454 refusals. Version 0.6 has none late, and refuses 267 and 305.

**So it is not yet as good as 0.6.** In the one run with hundreds of refusals that was traced, one of the twin radios held 28 s of mail while the other had room. After a heal, landmarks also seek names across the radios for 5 s, which takes about 500 kB.

| Tried on those 100 s, and not kept | Late; refused |
|---|---|
| No thin way is roomy | 66; 180 |
| Questions go as bodies on every thin way | 25; 10. It would cost an idle radio its speed. |
| They do once their letter is 3 s old, in the lane of fresh mail | 8, 7, 11; 286, 263, 17. The link takes them for light mail, and refuses all. |
| Signals weigh twice as much | 18; 7, but 437 refusals for 285 on the pair |
| No look-ups after a timeout while any way is loaded | 86; 146 |
| Timeouts that are 4 s longer then | 27; 7 |
| A notice that covers the whole queue | 98, 106; 93, 435. Notices fell by a third. |
| No seeks for pages that are a little behind | 95; 281 |
| A lower price for the twin that has no backlog | 71; 20 |

## Refusals with no overload (KT5)

A clinic streams over six thin bridges that are 80% full. Twelve runs, with one clinic and with three:

| | Refused | Of those, needlessly |
|---|---|---|
| Before | 196 | not counted |
| A path's own rate may carry 10 s past a link's allowance | 116 | not counted |
| 20 s, until it has been refused | 83 | 33 |
| And its rate has a memory of 8 s | 7 | 5 |
| **It rises with 3 s, and falls with 8** | 13 | 7 |
| 10 s, and overtaken pieces are left out of the window | 92 | 56 |

With 8 s alone a window grew too slowly once its queue had gone. A dip in the rate, as prices move a backlog between bridges, had shrunk the window, which deepened the dip.

A burst past its first guess now waits up to 2 s for a rate, on links with stated rates too (survey seed 760100074: 1,226 refusals, and then none).
A name that landmarks call absent ends the wait for its way at once. One that is not found at the second try is no longer assumed to lie in a stub.
Refusals for names that had just been killed did not show among 324 idle nodes with 31 landmarks, but waits of 2 s did.

## The survey

Of 800 new seeds at 60 nodes, 34 failed before. Those and the 120 other hardest floods were played again, with all but the last changes, and 28 fail: 21 of the 34, and 7 that had passed. The others were not played again.
With heavier signals, the twin's lower price and a load's end told at once, 22 failed. Those three were not tried apart, and the first two did harm on the islands.

What is left is mostly refusals while an end's own links are full of copies, texts of a sender that is also flooding, and backlogs that take a few percent longer than the judge's queue.
Seed 760100791 is called undrained for a letter whose only copy was on a lost disk, which is a stated limit.

With all changes, and the links' measured rates, the twelve runs of the clinics have 4 refusals, of which 3 are needless.
Seed 1390105 has no late or refused letter in ten dice, and 791044 none with its own, so their bounds are 0.6's again: none, and six.
Seed 90 has 162 late letters in eight dice, against 141 before and about 56 at 0.6. Its bound of 200 stays.
A storm of 1,000 keeps its p99 (358 and 359 ms), and so does `shapes.py radio` on 1,200 (1,799 ms), on one seed each.
