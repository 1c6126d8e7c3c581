# The survey's failing seeds, by cause

Figures are from the simulator, at 60 nodes and one run each unless they say otherwise. Other parts changed between the tables, and a seed near its limit flips with any change of timing.

Of the 240 seeds from 750000, 15 failed. Of 240 unseen ones from 780000, 9 fail at 5f6d5b2. **The target was 4.** Four of the 15 went by the judge alone, so the node's own gain is about 11 to 9,
which is within chance. What did change is their size: the 15 had 13,054 violations, or 2,973 without those four, and the 9 have 154.

## What was mended

| Seeds | Cause | Change |
|---|---|---|
| 750238, 760010, 760087 | A piece that waited at the slower twin bridge was taken for lost, since the mean round trip is that of the quicker. | While notices come, it gets twice the slowest round trip. Drains went from 1,273, 1,110 and 1,130 s to 1,194, 878 and 906. |
| 750184 | The name's field ended before the twin bridge. It widened only for 4 kB a second, which 28 kbit/s cannot carry, and by 64 nepers, where one thin link is 40. | A backlog makes a name busy, and it widens by 128. Both were needed. 647 s became 424. |
| 750032, 750073 | A landmark's receipt waited 18 s behind its own answers to look-ups. | Look-ups have a lane. |
| 750115, 750147 | A town's radios made up the sag, so nobody felt the price from the other side of a ring. | Only thin cables make up sag on the way to a loaded thin link. Both now pass with only some dice. |
| 750042, 750052 | Letters of two pieces pooled their turns like photos, which is first come, first served. And shedding forgot all turns twice a second. | A letter near its end keeps its turn, and so does the stock. 750042 still fails with most dice. |
| 750223 | An idle twin kept a price of 2 to 7 nepers. | It falls while any way is loaded. Of 12 runs, 4 failed and not 7. |
| 770089, 770204 | A near sender's queue ran dry often, and each new burst was judged by the share of a full crowd. | It is the same burst. 13 refusals became 2. |
| 760225 | Letters under way used up the lead of a path whose rate had just been reset. | They count beside it. |
| 750034, 750094, 750239 | **The judge** missed a flooded town that the row had to cross. | It tries those cuts. |
| 750164 | **The judge** counted no copies. The sender's links were all full. | A body costs twice in a flood of its sender's own links. The node needs three crossings. |

## Tried, and not kept

| Design | Result |
|---|---|
| No cable makes up sag toward a load; or no unloaded one | A chain's prices add up to the largest sag, which hides the nearest. With the second, the loaded twin makes up more than the idle one, and draws the mail. |
| A thin cable's length grows with the root of its airtime | 5 of 12 runs failed and not 7, but one drain went from 248 s to 890. |
| A smaller window when round trips pass 5 s | 750173 stayed loud. |
| The highest price at once for a queue of 16 s | 8 of 12 failed, and not 4. |
| Copies with twice the weight; look-ups with half | No clear change. |
| An overtaken piece waits twice the slowest round trip, notices or not | In 750060, 60 s of drain became 140 to 180 with half of the dice. |

## What still fails

| Kind | Seeds | What was seen |
|---|---|---|
| A refusal just after a flood | 780002, 780052, 780235; 790014 at 679 nodes | 1 to 4 s after the judge's queue is empty, which has no questions or receipts. And a load's end is told only on ticks, hop by hop: in 790014 far senders were refused 15 s after it. **Telling the end of the tightest load at once mends 790014 and 780052,** and gives 780002 eight refusals for three. That one line in `solveLimit` has had no wider trial. |
| Light mail fills a thin bridge | 780188; 791035 at 753 nodes | A question waited 18 s at 10 kbit/s, by which time its letter was old and took the backlog's lane. In the second, a bridge of 26 kbit/s had 60 kB of light mail. |
| Bridges in a row | 780012, 780016, 770006 | The judge gives each cut all of its work from the start. In 780016 the last bridge idled for 120 s while the one before carried others' mail. The other two need 2% and 20% longer than the judge's queue, with the thinner twins 60 to 80% full for much of it. |
| Copies | 780023, 780068, 750138, 770178; 790026 at 652 nodes | An end's own links are full. In 780068 and 750138 it is a leaf on 13 or 17 kbit/s, whose incoming mail waits for the copies of its own backlog. |
| The copies' backlog of 2 MiB | 770172 | 1.6 MB a second, to friends 24 to 124 ms away that lose up to 5%. |
| A backlog to many names | 750042, 750223, 770123 | Windows are for each name, so 300 kB stand at one bridge and cannot move to its twin. A window for the whole sender is where to begin. |
| Pieces of failed letters | 750173, and probably 780203 | A thousand letters expire together, and the pieces that are queued need another minute. |
| A crowd's first letters | 750048 | 130 letters of 16 kB are offered each second, before any load can show. Fifty of them are 11 minutes of 10 kbit/s. |
| A far detour | 760132, 750207 | The other way has two to five thin bridges, and a price spans 24 nepers. |

**At the survey's own sizes,** 9 of 66 seeds fail, where the target was 2 of 100. They are those of up to 1,000 nodes from 790000 and from 791000. Three are in the table. In 790021 one offer
is refused while the bridges still hold 20 s of a flood. **Not traced:** the late backlogs of 791038 and 791043, seeds 791044 and 791061, and one packet that met the hop limit in 790046, as it does at 340f36c.
