# Refusals in floods, and old seeds played again

All figures are from the simulator, at 60 nodes unless they say otherwise. A copy of the node printed the rule behind each refusal, and the lanes of each loaded link.
Nothing here was fixed. `TestSeedsThatAreKnownToFail` in `lab/survey` has a seed of each kind but the last.

## Refusals (KA37, KA38, KA45, KA84)

| Kind | Seeds | What was seen |
|---|---|---|
| A bridge holds 10 to 30 s of light mail. | 1390008, 1390175, 940037, 930177; 43000 at 100 | It refuses all mail, after the judge's ideal queue has emptied. |
| The destination's second link cannot copy more. | 1390009, 1390077, 930037, 930110; 121 at 100 | Its share refuses. In 1390077 copies fill three links of 250 kbit/s. The judge counts no such copies, and was left so (KA84). |
| A sender has used its allowance as the flood ends. | 940070; 77002 at 100 | 940070 now passes. |
| Three links are 2 s behind with copies (KA45). | 1390106 | The sender had 900 kB of copies and 1.3 MB of letters waiting. |
| The strongest way is thin or full. | 830081; 77006 at 100 | Other ways had room. |
| One timeout makes a flooded name seem off. | 1390105 | Its smaller, lasting share then applies. |

| Tried: violations with two dice | As it is | Reopen at 17 s, not 10 | Count 600 bytes for each sender of a throng | Always allow 700 bytes |
|---|---|---|---|---|
| 1390008 | 2, 0 | 1, 4 | 2, 0 | 2, 2 |
| 1390175 | 5, 5 | 2, 0 | 0, 0 | 4, 5 |
| 940037 | 3, 0 | 0, 1 | 3, 0 | 0, 0 |
| 930177 | 5, 5 | 4, 2 | 3, 1 | 3, 3 |
| 43000 | 2, 0 | 0, 2 | 0, 1 | 1, 0 |

The third would accept 90 s of a throng's mail. With notices that stop only the throng's senders, 1390175 had 6, as every name behind its bridge has a throng.
Sparing jammed links whose recent pace would clear the backlog in 10 s (KA45) gave 0 and then 11 in 1390106, against 2, and longer drains on shared channels.

**The regression (KA38).** Of its seven seeds, 940018, 940021, 940070, 940097 and 940152 pass. 940037 fails with some dice. 940123 breaks no promise: the run ends while offers that got no answer are still being delivered.

**A crowd's first letters (KL37).** In 930234 nine take up to 7 minutes, as before. All were accepted before any had reached the bridge. Holding them would not show the load either, unless each sender first asked the bridge for a turn. That was not built.

## Old seeds

| Id | Now |
|---|---|
| KA41 | 791061, 830160 and 830171 pass. At their own sizes, 791038 has 42 late letters behind a bridge that look-ups fill, 791043 has 16 behind two that are 90% used, and 791044 has three refusals in a crowd. Only those totals were read. |
| KJ13 | 9003, 9026, 9084, 9087, 9094 and 9096 pass. 9045, 9085 and 9114 have only refusals in a flood. |
| KA43 | Not seen in the simulator: 200 letters a second over four bridges, with one bridge's end killed for 5 s. The slowest took 2.2 to 3.7 s, and under 1 s from 20 s after the kill. The real runs were not repeated. Their 5.6 s broke no promise. |
| KA78 | A round trip at a link's start breaks no promise. Left as it is. |
| KJ12, KC14 | Of 32 dice, 228132 fails 11, 203085 fails 7 and 8113 one. The cases that were read are 1 to 3 s late. `TestALinkThatCopiesFillIsMostlyOnTime/always` is marked as a known issue, so KC14 is stale. |
| KC10 | With two links up, a letter and a second copy must both leave, so half their rate is arithmetic. The other cut is a town that every way crosses. Neither excuse was changed. |
| KA48 | As before: a p99 of 11 s in one of two starved hurricanes, and 113 late letters in the overloaded one. Only less work for processors would help. Both tests are expected to fail. |
