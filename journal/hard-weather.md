# The slowest letters in hard weather

**Problem.** In a plain storm p99 is 1.3 times the floor for three crossings. When streets lose power, relays die or fast links fade, it was 2 to 11 times.

**Method.** Rank shapes and weathers by p99 over that floor, read the packets of the slowest letters (`sim --stories`), mend the largest cause, and repeat.
All figures are simulated, in ms. One run's p99 has about 5% of noise, and 15% in the harshest weathers, so a change had to show over several shapes.

| Name | Weather |
|---|---|
| grid | The power fails street by street until 60% of the nodes are dark, and returns. |
| squall | A town's fast links fade again and again, and leave radios of 64 to 128 kbit/s. |
| thin | Towns hang on bridges that are just wide enough, and the wider ones fail. |
| relays | The busiest relays die for some seconds. |
| stall | Half the nodes freeze for up to 3 s, about once a minute. |
| social | Friends are far apart, and nodes keep crashing. |
| slow, front | A fifth of the coast returns house by house; a storm moves along a chain of towns. |

## What was kept

The first four were measured alone at 0c78beb7, with 600 to 800 nodes on two seeds. The others have 400 to 500 nodes, and each is measured on top of those before it.

| Cause | Change | Its own gain in p99 | Its cost |
|---|---|---|---|
| A start waited 10 s for a witness of its clock, if its first friends had restarted too. | It opens, and holds back only names with letters from earlier boots. | grid: 1,470 and 1,935 to 1,131 and 1,335. Its worst 10 s went from 8 to 10 s to 2 to 4. | None measured. |
| Any link under 240 kbit/s turned off riders, drafts, aims and hedged look-ups. | They are allowed from 64 kbit/s. | squall: 1,141 and 880 to 923 and 697. | 4% to 7% more bytes there. |
| A packet died in a relay, or circled in a mending field, and its sender waited for a timeout. | Two early repeats, the first after 1.5 round trips and 0.1 to 0.2 s. | squall: to 1,003 and 833. | 1% to 2% more bytes. |
| A packet waited 0.4 s at a dead link. | 0.2 s, if it has no other way. | squall: to 1,035 and 804. stall: 549 and 573 to 487 and 511. | 1% to 4% more bytes. |
| The second change first spared links that were over 20% used, which then counted as thinner. | No such rule. Only a second of waiting work turns the overlap off. | squall: 776 and 678 to 754 and 570. Thin bridges in two weathers: 1,102 and 944 to 1,071 and 833. | 2% more bytes. On bridges at 90%, 10% more than with no overlap, for the same p99 and a quicker median. |
| A question on a slow bridge waited for a full bundle, and then for the end of its own: 0.3 s at 64 kbit/s. | A bundle takes 50 ms at most, until the queue is 0.2 s long. | Four thin runs: 10% less. At 90% use, 1,134 to 980. | None measured. |
| One pause of a friend made the link's timeout about 1 s for a minute, so the next freeze was noticed late. | A late answer is forgotten if the next is prompt. | Four runs with frozen nodes: 5% less, and 14% in the worst 10 s. | 1% more bytes. |
| The same pause passed for a shortage of processors, and turned off riders, drafts and early repeats for many seconds. | A stall counts for that only up to 30 times the lag. | With no stall counted at all, the median of those runs fell by 6%. Their p99 did not move beyond its noise. | 7% more bytes there, which is what the overlap always costs. |

A start still waits for a witness if the node has unread mail, alerts, people or pouches, if a letter is about to fail, or if its date is missing or over an hour later. Each of those would show a client a time, or act on one, that a late witness cannot take back.
That list is reasoned, and errs towards waiting. Without holding the earlier letters, one arrived with an age that was 30 minutes wrong.

## All together

Three new seeds each, with 1,000 nodes for 60 s. grid has 600 for 120 s, and the storm 2,000. No run had a violation or a refusal. The two changes to resumes below came later.

| Weather | p99 before | p99 after | Times the floor, after | Worst 10 s before, s | After | Bytes a letter |
|---|---|---|---|---|---|---|
| grid | 1,141; 3,825; 1,995 | 663; 968; 1,083 | 2.2; 3.6; 3.7 | 7.8; 9.8; 10.1 | 2.6; 2.2; 2.1 | +1% |
| squall | 1,092; 970; 642 | 663; 653; 456 | 2.1; 2.0; 1.5 | 1.6; 1.6; 0.8 | 0.9; 1.3; 0.6 | +6% |
| stall | 531; 586; 524 | 422; 461; 393 | 1.5; 1.4; 1.5 | 0.7; 1.3; 0.6 | 0.5; 0.6; 0.4 | +2% |
| social | 674; 704; 723 | 645; 681; 697 | 1.6; 1.7; 1.8 | 1.7; 1.8; 2.0 | 1.7; 1.7; 2.0 | +2% |
| slow | 545; 1,265; 525 | 527; 1,245; 515 | 1.9; 4.5; 1.6 | 0.9; 2.0; 1.7 | 0.9; 2.0; 1.7 | 0 |
| front | 357; 408; 388 | 345; 405; 388 | 1.5; 1.3; 1.4 | 0.5 | 0.5 | −1% |
| storm | 450; 444; 413 | 445; 439; 411 | 1.4; 1.3; 1.3 | 1.2; 0.5; 0.5 | 1.0; 0.5; 0.5 | 0 |

Control bytes rise by 12% to 18% in stall and 7% in squall, and by 4% at most elsewhere.
A hurricane of 600 on starved processors had a p99 of 751, 785 and 750 before, and 852, 775 and 721 after, with the same load on its cores. Hamlets on 5 kbit/s radios crossed in a median of 1,987 ms before and 1,968 after, with 1% more bytes.
On 80 **real processes** with full cores and dying relays, one run broke no promise, and had a p99 of 411. It was not compared with a run from before.

## Resumes

A name that returns now gets two tries with no back-off from its outage. A restarted node waits 2.5 s for a missing old anchor before it says hello, and not 6.
At 0c78beb7, in a hurricane of 4,000, they took the resumes of over 5 s from 78 to 57 and to 62, each alone. Together, on one seed each, they take the slowest resume from 7.3 to 3.8 s in slow with 500 nodes, and from 4.5 to 3.3 s in a hurricane of 600.

Ending the turns after a heal at 3.5 s took that hurricane's slowest from 16.9 to 5.8 s. It raised starved hurricanes' p99 by 2% to 9%, and has not been tried on many real processes, so it is not in.

## What failed

- **A short body retraces its answer's path,** which has just worked. Over eight runs p99 fell by 0.4%, and a body could no longer get past a relay that refuses bodies.
- **Doubting a link at the first miss of mail:** no gain in p99, for 28% more bytes.
- **Three quicker repeats, a larger ration of them, and answering a question that a rider has answered:** 2% less p99, for 4% more bytes, and worse in the worst 10 s.
- **Drafts by the quickest links:** within the noise.
- **Bundles of only short packets** gained half as much as the limit of 50 ms, and nothing on top of it. A limit of 30 ms made the worst 10 s a sixth worse, and one that ignores the queue gained nothing at 90% use.
- **Far bodies in fragments.** With one crossing they had gained 15 ms. With three, the draft is seldom on the critical path. Cutting every timed body to 250 bytes, which no fragments could beat, left a storm's p99 at 319 against 317, and took a squall's from 563 to 549. So none were built.
- At 0c78beb7: a relay's notice of each drop, faster pings of faded links, and advertising better ways at once gained nothing. Shorter pauses for circling packets gained 5%, but dropped packets before their repair.

A relay that keeps a packet until a repair was not built. In the traces that were read, a stranded packet was mostly passed by an early repeat well within the 1.5 s that a relay already keeps it.

## A test that passed by luck

`TestLargeLettersOnSlowLinksAreOnTime` failed with either of two of these changes. Neither was the cause, since the test's network is late with a fifth of all dice, with or without them.
A body of 64 kB was accepted just as its sender's only link failed. Its batch went into the stream of that friend, which still counted as answering. When the link came back, every later record waited 14 s behind it.
Such a batch now stays out of the stream while the link is down, so it can be postponed. That took the late dice from 11 of 60 to 6. The rest were not traced.
The first version of that rule also held the batch back from a friend that only the mesh reaches, for good. A seed of the search found that, and a test now covers it.

## A crowd on a thin way

Survey seed 791044 has 221 senders who begin to write 800 bytes to one name, during a blackout. Its test allows 12 letters that are late or refused, and the changes above broke it.
Along the commits it had 2, then 5 with the shorter wait at a dead link, and 25 with the overlap on slow radios, the early repeats and the brief bundles. So each part of the overlap was turned off by itself on links of 64 to 240 kbit/s.

| On such a way | Late or refused, with each of some dice | Refusals by a path's rate or share, until 61 s or the end | squall's p99, 400 nodes, two seeds |
|---|---|---|---|
| All the overlap | 18 | 404, 468 | 470, 526 |
| None of it | 1, 1, 6, 7 | 108 to 174 | 631, 672 |
| No drafts | 4, 24, 8 | 107 to 128 | |
| Drafts only of a lone letter | 45, 20, 60 | 369 to 489 | |
| Drafts only up to 400 bytes | 1, 17, 14 | 104 to 118 | 488, 568 |
| That, and no aims or hedged look-ups | 6, 16 | 156, 164 | |
| **That, and no early repeats** | 0, 1, 7 | 84, 146 | 493, 597 |
| Short drafts, and questions queue with the bodies | 1, 3, 4 | 122 to 230 | 508, 564 |

Drafts made the refusals. Some dozens of them cross a thin way in the crowd's first second, before any queue shows. Some 20 s later, senders with about ten letters waiting and a small share were still refused. The steps between those two were not traced.
Without long drafts, two of three dice still had 14 or more late letters, mostly light mail between towns. Either of the last two rows ended that, though three dice are thin evidence. The last row came first, in ee1cb28c, and was taken back because it turned two pinned seeds of the search.
Both fail with other dice anyway. Before any of this, 221555 was late with 5 of 32. Seed 1280200394 gave a false `unknown` with 4 of 40, which is a bug that is still open.
**The price** is 5% to 14% of squall's p99, where having no overlap costs 28% to 34%. A crowd of shorter letters still sends its drafts, and was not measured. Long drafts [came back later](near-the-floor.md#long-drafts-on-thin-ways).

## What is left

- **A start's guard.** A node with a silent friend waits 2 s before it opens, in case that friend shows its disk to be old. In the traces of grid and of slow's worst seed, that was most of the slowest letters, and it puts the worst 10 s just over 2 s. It guards against wrong answers, so it stays.
- **Airtime.** On slow radios a packet's headers take as long as its text. That is over a third of squall's and thin's p99.
- **Longer paths.** Among far friends a path by a landmark's field is half as long again as the shortest.
- **Floods of mail.** `survey --nodes 60 --from 6770001 --seeds 240` fails 10 seeds, all with a flood and all only late or refused. Eight of them failed before these changes too. The other two are 6770074 and 6770115. None was traced.
