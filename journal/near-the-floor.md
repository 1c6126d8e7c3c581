# Resumes, starved relays, and how near a calm is to its floor

**Problem.** The real hurricane of 40,000 had a p99 of 630 to 740 ms even in calm spans, and its slowest resume took 19.5 s.
In a later one some hosts stole processor time, and mail between sound machines had a p99 of over a second before any fault.

Figures are single runs in the simulator, on seeds 31001 to 31051, unless they are called real. Take 2% of a calm p99 as noise, and 5 to 15% of one in hard weather.

## A calm has no large part left to take

`harborline.py --weather calm`, with `sim --groups 4 --stories N`. The floor is three crossings of 140 bytes by the best path, and 32 ms of syncs and keepers, for the very same letters.
They were picked for being slow, which counts against the node.

| Mean ms | The slowest 200 of 12,333, at 5,000 nodes | The slowest 30 of 9,901, at 8,000 |
|---|---|---|
| Took | 475 | 628 |
| Floor | 385 | 536 |
| The way to the nearest landmark | 24 | 21 |
| The certificate's airtime in the introduction | 19 | 23 |
| Longer paths: introduction; answer; request | 12; 12; 13 | 15; 8; 11 |
| Losses and queues, on all three | 16 | 15 |

The parts are means over the letters that had them, so they do not quite add up. The slowest letters take 1.17 to 1.24 times the floor, and the largest part is a twentieth of the whole.
Nine in ten are first letters, and two thirds of the gap is in their first crossing. In runs this short no sender has met its name before.

| Against that gap | What came of it |
|---|---|
| All three near landmarks introduce, and the first rider wins. | p99 455 to 439, for 39% more bytes. The sender cannot tell beforehand that a name is far. |
| No ration on races and second copies. | Nothing: 455. |
| Shorter envelopes. | Counted, and not built. Phrases have already brought an answer's to about 32 bytes, and a request's to 21. The other 55 are the link, UDP and IP. |
| A bare key in place of the certificate. | About 15 ms (reasoned). But an answer holds the last number taken from that sender and a MAC of it, so it cannot go to a key that nobody has checked. |
| The certificate in two packets. | About 10 ms (reasoned), since each needs its own headers. |
| Every node has every name's anchor. | It would save the way to the landmark, for about 50 kB a node at 40,000 (reasoned). |

**What stands in the way** is the rule of three crossings. [Crossing once](first-sight.md) takes a third off, and costs more `unknown`.

## Turns by the clock of the processors

One moment of lag after a heal gave a node's old mail [turns of up to 20 s](turns.md), and a link's queue passed for lag. The turns now go by a clock that runs in real time at 8 ms of lag, and ten times as fast with none.
The earlier trial of feedback only asked whether there was lag. This one keeps the order of the turns, so what leaves in a second is bounded however the lag moves.

| Hurricane of 2,000: the heal | Resumes: median; slowest, s | Over 5 s, of 1,304 | Fresh letters over 1 s |
|---|---|---|---|
| Idle processors, before | 2.0; 13.7 | 5 | 5 |
| **The clock** | 2.1; 3.4 | 0 | 3 |
| `--nodes-per-core 40 --strain 4.5`, before | 6.2; 16.9 | 822 | 14 |
| **The clock** | 4.0; 8.6 | 335 | 14 |
| The same, and 10 s at most | 3.9; 8.0 | 256 | 20 |
| Real time only at 16 ms of lag, and 14 s at most | 3.5; 8.5 | 206 | 21 |

With cores that were 87% busy, the clock never sped up: the slowest resume was 13.3 s against 13.5, and 528 fresh letters took over a second against 496. A limit of 12 s gave 11.8 and 621, so the limit stays at 20.
A fixed end at 3.5 s was not run again, since it cannot slow down there. So **a resume is as long as the processors need for the backlog.** No real run of many machines has had this.

## Greeting the old anchors

Senders wait to hear that a name is listed again. A restarted node said its first hello once the voltages were still: after 1.2 s, 2.5 if an old anchor was dark, and 6 while power was returning all round.
It now greets each old anchor as soon as its field seems to reach that, and the yes spares the later hello. A node whose processor is short waits as before.

| Before; after | Slowest resume, s | Over 3 s | p99, ms | Control bytes |
|---|---|---|---|---|
| `slow`, 800 nodes | 7.0; 2.8 | 11; 0 | 593; 561 | +2% |
| 400 of 2,000 restart at once, with the next change too | 4.7; 2.9 | 34; 0 | 601; 612 | +2% |
| `grid`, 600 | 10.1; 10.1 | 13; 8 | 867; 864 | +1% |

The two slowest resumes of `grid` are senders that restarted with old letters, and whose friends had all restarted or were dark. They wait 10 s for a witness of their clock, which guards the letters' ages.

## The cold start

A landmark counted as unsettled until it had copied the records, though it seeks those that it lacks. `settled` now waits only for the lines, and the lab waits for the records apart.
News between landmarks had a gap of 0.4 s at each step, which is 50 ms in a book's first 10 s. That took 2,000 nodes from 22.5 to 19.2 s. Both together took 3,000 from 29.0 to 18.8.
The short gap at all times gained nothing for resumes, and cost 5 to 8% more control bytes in hard weather. It settled 800 nodes in 12.8 s, against 16.2.

The aim of 12 s is missed. The election alone takes 8 to 10.

**Starved cores unsettle everyone.** With 3 of 38 cores made 30 times slower, 1,500 nodes elected 109 landmarks for 58, just short of a glut. About 44 retired together 40 s later, and the network settled at 73 s.
Calling it a glut from 1.5 times left 87, of which 20 still retired then, and changed nothing. A third of the nodes were not ready from 15 to 43 s in both runs, which was not traced.

## Relays that are short of time

A link's length leaves out waits for processors, or a shortage would feed on its own adverts. So mail went on crossing starved relays. Acknowledgements already say how long a friend has kept a packet.
A friend is *tardy* if that has been over 12 ms for 3 s, and four times this node's own wait. The runs are a calm of 1,500 nodes, 40 to a core, with 3 cores slowed by a patch.

| Letters between sound nodes: p50; p90; p99, ms | Cores 30 times slower | 20 times | Control bytes |
|---|---|---|---|
| Before | 189; 907; 1,585 | 165; 341; 546 | |
| [A price on the link](rejected/a-price-for-tardy-friends.diff) | 167; 717; **5,138** | | 8 times |
| **Weaker currents, at this node only** | 175; 644; 1,103 | 163; 311; 463 | The same |
| The same from 6 ms | 172; 597; 1,032 | 163; 321; 481 | The same |

The price was the first guess. Its adverts go to the starved nodes too. The local rule cannot see beyond a friend, and every hop must still climb, so it takes only a third off.
In a hurricane of 1,200 with all cores short, p99 was 1,344 without it, 1,364 with it, and 1,422 from 6 ms.

## Long drafts on thin ways

They had been [turned off](hard-weather.md#a-crowd-on-a-thin-way) for the sake of crowds, and the body's airtime was then the largest part of a squall's p99: 158 of 641 ms.
They now go with a mark, and a relay drops them at a link that has 0.1 s of work.

| | Two squalls of 800: p99, ms | The crowd: late or refused, three dice |
|---|---|---|
| No long drafts | 637; 752 | 0 to 7, as measured then |
| All go | 562; 699 | 18, as measured then |
| **Relays may drop them** | 568; 721 | 4, 4, 7 |

It costs 1% more bytes in those squalls.

## All together

These also have the day's other changes.

| Hurricane, `--groups 4` | p99, ms | Slowest resume, s | Resumes over 5 s |
|---|---|---|---|
| 3,000 nodes: before; after | 405; 405 | 13.6; 3.9 | Not counted; 0 of 2,620 |
| 4,000, a seed that nothing was tuned on | 436 | 6.8 | 1 of 4,648 |

That one question went to an old anchor and was lost. Its landmark had no other address for 3 s more.

**Real processes show no gain at 200 nodes,** whose backlog is small. One hurricane (seed 31061, 80 s, twice the load) ran on five shared cores, in turn with the program from before.
The p99 was 258 and 348 ms against 299 and 255, and the slowest resume 4.1 and 4.3 s against 4.1 and 4.4. It settled in 16.3 to 18.8 s against 19.4 and 19.6.
A third run of the new program failed: the machine's disk filled, and 16 offers were refused for that. All that it accepted arrived.

## What is left

- **A start's guard of 2 s** is most of the slowest 1% in `slow`, `grid` and `social`. Each way to shorten it lets an old disk open in more cases.
- **Longer paths among far friends** are 200 of `social`'s 755 ms near p99. Most of a crossing's loss is in its last five hops, past an anchor.
- **Packets circle in mending fields** for 10 to 40 hops in a squall. Longer paths, dead links and stranding are 100 to 230 ms of its p99.
- **Floods of mail.** `survey --nodes 60 --from 31100001 --seeds 240` fails 8 seeds, all with a flood and all only late or refused. Six of them failed before too, and the other two are 31100056 and 31100086. None was traced.
