# Load and overload: the targets, and what holds

Figures are from the simulator at 62be7c13, one run a seed, unless they say otherwise. No seed of the table had been played before.
A load is held if its p99 is under 1 s, with no refusal and no violation up to there.

| | 891f273 | Target | Now | Seeds | |
|---|---|---|---|---|---|
| One stream on four bridges, of its routed ceiling of 274 a second | 47 to 55% | 80% | 94 to 101%: 260, 257, 268, 270, 264, 277 | 942001 to 942006 | Holds |
| Its mean, over that on the strongest link alone | | 1.5 | 1.47, over 157, 169, 209, 192, 194, 164 | The same | **Missed** |
| The coast of 1,000 as its load rises | 70 to 76 | 90 | 105, 105, 104, where the ramp ends | 941001 to 941003 | Holds |
| That load all at once | 45 to 55 | 70 | 70, with a worst p99 of 729, 467 and 621 ms | The same | Holds |
| A clinic with only radios, of its routed ceiling | 44 to 83% | 85% | 112 to 119%: 1,015, 945, 995, 946 a second | 943001 to 943004 | Holds |
| kB a letter, at load 40 | 9.7 | 6.5 | 8.1, 8.4 | 944001, 944002 | **Missed** |
| Control B/s a link, at the loads that were held | 550 to 870 | 150 | Coast 72 to 85, stream 66 to 129, clinic 16 to 47 | As above | Holds |
| Failing seeds of 240, at 60 nodes | 16 | 4 | 7 | From 940000 | **Missed** |
| At the survey's own sizes up to 1,000 nodes, at 2ea4973c | 15 of 100, at ce2a25e | 2 of 100 | 3 of 54 | From 931000 | **Missed** |

- **These three coasts are roomy.** Their routed ceilings are loads 160, 330 and 176, so none was near its limit. One with a ceiling of about 100 [held 88.7, at 206 B/s](the-coasts-limit.md).
- A routed ceiling counts two whole copies at each end, so [patches](a-body-crosses-once.md) can pass it.
- Past its limit, at 1,163 a second, clinic 943004 refused two offers by their shares. The judge calls those needless, as it counts no copies at a destination.

## Commands

    voltmesh-lab ramp SCENARIO --seed SEED --links 2
    voltmesh-lab gen --weather calm --load 40 --seconds 15 --seed SEED --out SCENARIO
    voltmesh-lab sim SCENARIO --seed SEED --report FILE
    voltmesh-lab survey --nodes 60 --from 940000 --seeds 240 --bytes
    voltmesh-lab survey --from 931000 --seeds 100 --up-to 1000 --bytes

The stream's letters of 800 bytes rise from 30 to 300 a second in 54 s, between two towns of 100 with bridges of 250, 250, 500 and 1,000 kbit/s.
The coast's rise from 4,000 to 9,000 in 24 s, or stay at 5,833 for 9 s. The clinic's rise from 150 to 1,200 in 42 s, on a coast of 1,000.

## The misses

**Splitting.** The rival is the same code with the rotor taken out. Prices and queues change its strongest link several times a second, so it still splits, by time. One and a half times its 181 is 99% of the ceiling.
If queues do not weaken a link either, it holds 133, 114, 114, 113, 53 and 108, and the ratio is 2.5.

**Bytes.** In seed 944001 a letter takes 2,659 bytes of copies, 1,990 of bodies, 1,868 of receipts and questions, 992 of links' upkeep, 551 of look-ups and 86 else.
The target would need nearly all receipts and questions gone. [fewer-bytes.md](fewer-bytes.md#why-not-65) has what each saving would cost.

## The failing seeds

None gave a wrong answer, and all but 931053 have a flood. A copy of the node printed the rule behind each refusal, and the lanes of each link that had the highest load.

| Cause | Seed | What was seen |
|---|---|---|
| A link refuses all mail once it holds 20 s of light mail, until that is down to 10. | 940037 | One refusal, by the sender's own link of 11 kbit/s. Twenty seconds later that still held 16 kB of light mail. |
| | 940021 | Five, at 10 kbit/s. Its last 13 kB were all in the throng's lane, so mail for other names would have passed. A link's load cannot tell names apart. |
| Word that such a load has gone is slow. | 931065 | Five refusals by the highest load, 25 to 33 s after the last link had left it. A fall waits for the tick at each hop. |
| A sender has used up its allowance, as the judge's flood ends. | 940018, 940070 | One refusal each. The allowance was 1,024 bytes. The senders had 2,225 and 4,386 waiting. |
| A twin bridge is not kept full. | 940152 | 471 stranded letters are late. The bridge of 84 kbit/s is full, and that of 41 is 73% used. That loses 9% of the cut, or about 50 s of 540. Why it idles was not traced. |
| More was accepted in an outage than an hour can carry. | 940097 | 5,328 kB of bodies are 3,552 s of a bridge of 12 kbit/s, so the last letters settle at their deadline. Bodies are still crossing 30 s later, which is loud. |
| Offers that got no answer are still being delivered. | 940123 | A home on 15 kbit/s restarts five times in a flood. It has 338 letters pending, and the run 354 unanswered offers. They cross as copies and as bodies for over 400 s. The run does not wait for them, and finds the link loud. |
| Look-ups fill a bridge, beside a throng. | 931050 | Twelve violations, eleven of them refusals. Those that were read had the highest load. Some only assumed it, as their look-ups had no answer: those took 71 to 83% of a bridge of 30 kbit/s. Why they were so many was not traced, nor was the one letter that took 34 s. |
| Four tethers form a circle. | 931053 | Two packets reached the hop limit. 03172fc2 cuts such circles. This seed was not played again. |

**The count moves.** At d574af7 only 940123 and 940152 fail, of the 105 floods among those 240. Of the floods from 930000, five fail at either commit, and three are the same.
With six other dice for the simulator, the four seeds at 60 nodes with refusals fail 5 runs of 24 at d574af7, and 13 now. They were picked for failing now, but a small regression is possible.
The rise is in 940018 and 940037, and is there at 7e998d0e already. It was not traced.

## Other seeds that were traced

These were played at d574af7 or 2ea4973c.

| Seed | Arithmetic |
|---|---|
| 88013 with `Seed += 2<<40` | Nearly 10,000 letters of 800 bytes are pending after a split and a flood. A bridge of 10 kbit/s is 98% used, and carries 4,551 kB of bodies in the hour. 4,004 letters are then unconfirmed for over 30 s past their deadline. That time would leave each of them 9 bytes of the bridge. |
| 930234 | A crowd offers letters of 16 kB, and the ten late ones are all from its first 1.1 s, before any word of a load. The bridge of 10 kbit/s carries 577 kB of bodies, which is 462 s. |
| 930037 | A name is offered 106 kbit/s, and its second link, which must carry a copy, has 64. Its share refuses the rest. The judge counts no such copies. |
| 930110 | The same, with 8,146 kbit/s offered, and 4,250 beside its best link. |
| 930176, 930177 | One or two light offers are refused by a load, as in 940018 and 940037. |

## Tried, and not kept

Telling a fall from the highest load at once ended the stale refusals of 931065, but seven light letters then took 31 to 35 s.
Violations went from 5 to 8 there, from 12 to 10 in 931050, and from none to one in 930176 and in 930177. No seed was gained.

## On real processes

These ran at a44dd871 on five busy cores, once each. One node is killed at the peak, and starts 5 s later. No run had a refusal or a violation.
The stream used a copy of the lab that offers the rows that are due in one batch. The clinics' radios have 125 and 500 kbit/s.

| Seed | Load | Who is killed | p99 in the two 10 s before, ms | In each 10 s after |
|---|---|---|---|---|
| 933003 | A stream of 220 a second, or 80%, on 160 nodes | The end of a bridge of 250 | 737, 621 | 2,502, 1,949, 1,423, 1,135 |
| 933001 | | Of 500 | 390, 549 | 3,447, 2,872, 1,540, 2,104 |
| 933002 | | Of 1,000 | 524, 688 | 6,154, 5,884, 4,769, 5,564 |
| 933001 | A clinic with 350 a second, or 89%, on 60 nodes | A friend on 500 | 597, 599 | 2,207, 606 |
| 933002 | With 375, or 88% | A friend on 500 | 741, 805 | 832, 752 |

The stream keeps its rate after the kill, but has not worked off its backlog 40 s later. A fifth of the ceiling is spare, which should clear 6 s of it in about 25. That was not traced.
