# Upkeep that jams a shared medium (F57)

**The problem.** Thirteen homes, each a friend of the others, share a radio channel of 64 kbit/s, and each radio queues 1,000 packets. Switched on one by one, they work.
Switched on together, they never link. Each link had a budget that suits a wire of its own: a dial and a ping every 2 s. For 156 link ends that is over twice the channel,
so the queues grew until no answer came in time, and every missing answer was a reason to try again.

The simulator had only one queue for a whole channel. It now has media on which nodes take turns, each with its own queue. They showed that the kind is broad. Of 13 shapes (8 to 65 nodes,
16 to 250 kbit/s) under five events, 167 of 260 runs had a full medium after three minutes. That count is a little high, since it took both directions of the two hubs' uplinks.

## The rule

A node's links take turns to repeat a dial or a ping (`link/upkeep.go`). The gap between two is the longest of four:

| Evidence | Gap | Why the others do not cover it |
|---|---|---|
| The last three links to be answered all waited over 100 ms | The excess, up to 1 s | |
| Their whole round trips are all over 100 ms | Half the excess | A link that begins in a queue takes it for its delay. |
| Nothing has been answered | A quarter of that time, up to 0.5 s | A silent channel can still fill. |
| Nothing has been answered, and three friends are heard | Half of that time, up to 24 s for all links | Past a minute of queue no answer counts, so nothing is measured. |

First tries never wait, nor do those of a link that falls silent while others are answered promptly. So without such a queue, a dead link is found as soon as before. Calls get a quarter of the allowance.
The queue that all links have met is also remembered, with a half-life of 30 s. It stretches heartbeats up to three times, a silent link is given up as much as 10 s later, and a link's length moves only by more than four times it.
Otherwise lengths follow the queue, and their adverts make the next one. A length may [fall sooner](bugs/ka60-lengths-fell-minutes-late.md).
A queue of over 0.6 s shrinks the links' shared window whatever else explains it, and a node that is congested answers each dial once, not three times.

## What each part gains

From the simulator: nine shapes, after a first start, a power cut, a return of half the homes and an outage, with two seeds each. Letters are offered from 20 s on, so many are late for want of bytes alone.
Each row changes one thing in the prototype. Differences under about 15 letters are noise.

| | Late, of 1,080 | All links up, s | Medium full, s | Busy after 6 minutes |
|---|---|---|---|---|
| The prototype | 347 | 30 | 106 | 46% |
| Lengths follow the queue | 380 | 29 | 125 | 52% |
| Heartbeats keep their pace | 367 | 30 | 116 | 54% |
| No gap by whole round trips | 367 | 34 | 112 | 45% |
| Every knock is followed at once | 368 | 35 | 108 | 46% |
| A burst of two tries, not four (kept) | 303 | 28 | 96 | 44% |
| Quiet gap of 0.5 s, not 1 (kept: a node that was cut off returns sooner) | 355 | 32 | 107 | 47% |

**Tried, and not kept.** Slower adverts in a queue, more patience with lazy parcels and not believing longer delays gained nothing. Making first pings wait was worse.
Timeouts that follow the other links' present queue saved a third of the false deaths and no letter. Shrinking the shared window whenever round trips pass 1 to 2 s gained about 20 letters,
but would throttle a node whose links are all truly that long, and left 16 kbit/s full for longer after an outage.

**Four faults of the new rule's own making.**

- First tries ran up a debt without bound, and a session's first ping waited behind it. The friend then went on knocking, and each knock added to the debt.
- A turn was for one try. A link with a dead session spent each on a ping, and never dialled.
- A silent link pinged freely once another had been answered, however late. On 32 kbit/s one letter then caused 96 link deaths in 30 s. With the word "promptly", 0 of 180 letters on that calm channel are late, from 12.
- The gap was the whole wait, however long. Parcels then kept the queue deep, and links took over 200 s to return from an outage on 32 kbit/s.

**A pass by luck.** The test then passed on amd64, and two of its cases on 32 kbit/s failed on 386. So that shape was played with 18 seeds, through a start, an outage and a power cut.

| Change, alone | Failing seeds | Until all links are up: mean, s |
|---|---|---|
| None | 7 | 59 |
| (a) A deep queue shrinks the shared window | 2 | 45 |
| (b) Timeouts follow the remembered queue | 6 | 50 |
| (c) One answer to a dial | 5 | 51 |
| (d) A link is given up later after a queue | 4 | 52 |
| Fewer witnesses; a memory of 5 minutes | 7; 7 | 58; 48 |
| A new session keeps its old measurements in a queue | 11 | 48 |
| (a) and (c) | 2 | 38 |
| (a), (b) and (c) | 0 | 36 |
| **(a), (c) and (d), kept** | 0 | 37 |

The means leave out runs in which the links were not all up in time. Without (b) or (d), a letter on a calm channel still took over 30 s in two seeds.
Both find dead links later after a queue. (b) also delays detours, and made the test of five nodes on 5.5 kbit/s fail, which may have been chance.

## Results

| | Before | After |
|---|---|---|
| Real processes, the 13 homes: letters within 30 s after a start; after an outage of 20 s | they never link | 15 of 15, the slowest 2.7 s; 15 of 15, 9.6 s |
| Simulated storms of 1,000, three seeds: p99, ms | 436, 474, 453 | 435, 475, 449 |
| Hurricanes | 503, 515, 495 | 507, 497, 501 |
| Their `resume_max_s` | 7.7, 4.6, 3.7 | 9.6, 5.2, 3.7 |
| Two of them on strained processors | 627, 524 | 670, 506 |
| Failing seeds: survey at 60 nodes, of 120; search's `links`, of 500; `network`, of 500 | 6; 35; 3 | 6; 34; 3 |
| Survey with `--shared-media --no-flood`, of 40: late seeds; only loud ones | 3; 0 | 1; 4 |

Those were measured before the last two mends, and before (a) and (c). After those mends, 2 of the 40 seeds were late and 1 loud. 
With (a), (c) and (d), p99 went from 442 to 437 ms in one storm, and from 487 and 488 to 458 and 486 in two hurricanes. The first strained one had 709, and has had 627 to 686 in other builds. The loud seeds carry adverts minutes after the weather. Lengths that were held back and move late are the likely cause, but they were not traced.

## What is left

- **Bytes.** Even on wide wires, the first start of those 13 homes sends 520 kB, which is 65 s of the channel. Over half is between keepers. Their links are up in about 23 s, and the channel is full for about 85.
  At 32 kbit/s that is 40 s and 250, and at 16 it is 3 to 5 minutes and 17.
- **Books.** A hub with 64 leaves behind 64 kbit/s still had its uplink full of the directory's pages after ten minutes. Mail passed, at times late. That was not traced.
