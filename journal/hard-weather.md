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

## What is left

- **A start's guard.** A node with a silent friend waits 2 s before it opens, in case that friend shows its disk to be old. In grid that is nearly all of the slowest 1%, and it puts the worst 10 s just over 2 s. It guards against wrong answers, so it stays.
- **Airtime.** On slow radios a packet's headers take as long as its text. That is over a third of squall's and thin's p99.
- **Longer paths.** Among far friends a path by a landmark's field is half as long again as the shortest.
