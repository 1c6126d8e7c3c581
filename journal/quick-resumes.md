# Resumes within five seconds

Figures are single runs in the simulator, unless they are called real.

## The problem

At 40,000 real processes, the pairs that a split had parted [resumed](where-the-time-goes.md) in 4.8 s at the median and 20 s at p99, on machines that were 40% idle. The target is 5 s for the last pair of nine machines in ten.

Each slow pair was traced through its sender's look-ups and timers, its destination's start, and the books between them. The cases, all with 40 nodes to a core:

- **Coast:** the hurricane with hamlets, at 3,000 nodes, four groups and a strain of 4.5, with its mail from 36 to 152 s. Pairs that need a radio are left out.
- **Full cut:** a split of 70 s among 3,000, at a strain of 1.7, with three times the mail across it. Each cut link then has about 200 pairs, as at full size.
- **Plain:** the reference hurricane at 1,500 nodes, for 120 s.

## What the slowest waited for

| Wait | Cause | Now |
|---|---|---|
| Up to 13 s for a turn | [The turns' clock](near-the-floor.md#turns-by-the-clock-of-the-processors) ran in real time from 8 ms of lag, which any crowded core has at a heal. | From 240 ms. Under 24 ms the turns take 2 s. |
| Fresh mail, behind the backlog | Thousands of questions shared the signals' lane at the cut, and bodies under 30 s old that of fresh mail. | A queue that has waited out an outage uses the backlog's lane for both, and does not hedge, until a client writes to that name. |
| 2 s more for an address | An agent held a listed name for a turn, and then for its next poll, which lag put off. | It asks at once, and polls each second. |
| 3 to 4 s for a restarted node's hello | It greeted its old anchors only with no lag. | It does under lag too, once three landmarks are in reach. |
| 5 s for a page, among 8,000 | What was written beyond the cut came by one packet a round trip, with 0.4 s between news. That grows with the coast. | For 10 s after a large heal, the window is at least 8 and the gap 50 ms. An absent name gets one try at its old address after 3 s. |
| 4 s for new anchors | An asker in doubt waits for a new line, and a page that returns has none. | It is told of that page. |
| 4 s after a lost question | The outage's back-off was ended only if the name was listed as the route returned. | Also when the mail leaves. |
| 5 to 9 s after a relay's notice | The body waited for a node that was starting or failing, and was lost. Its sender allowed for a long queue back. | After a short notice on a clear way, one timeout. |
| 26 s after a hamlet's fibre returned | A gate had told the sender to wait. | A body on a thin way goes again when a fast way comes. |

## Together

51074952 against the same with these changes, on seeds 1, 2 and 3. Times are in seconds.

| | Before | After |
|---|---|---|
| Coast, the heal: p99 of a resume | 8.7, 8.7, 8.8 | 3.3, 4.0, 4.2 |
| Those over 5 s, of about 1,500 | 363, 619, 844 | 0, 2, 0 |
| Coast, the power's return: p99 | 6.5, 9.4, 9.0 | 4.8, 4.1, 3.9 |
| Those over 5 s, of 325 to 650 | 8, 156, 81 | 3, 0, 2 |
| Coast: p99 of other mail on the mainland | 0.80, 2.00, 1.08 | 0.85, 1.95, **1.29** |
| Full cut: p99 of a resume | 6.0, 5.7, 5.7 | 3.7, 3.6, 3.7 |
| Full cut: fresh letters over 1 s, of 7,000 | 68, 62, 54 | 79, 64, 60 |
| Plain, the heal: p99 of a resume | 5.8, 6.8, 5.9 | 3.2, 3.4, 3.1 |
| Plain: p99 of other mail | 0.85, 0.99, 0.63 | **0.93, 1.09, 0.71** |
| A storm of 1,000 with idle processors: p99 | 0.37, 0.34, 0.40 | 0.37, 0.34, 0.40 |
| `shapes.py radio` on 1,200: p99 | 1.74, 1.56, 1.36 | 1.74, 1.59, 1.37 |
| The islands: p99; late letters | 17.9; 31 | 17.6; 13 |

**So other mail does pay,** about a tenth of its p99 where processors are short: the same work is done in less time. With regional fields too, the coast's seeds 2 and 3 give 1.96 and 1.12, against 1.96 and 1.06 with the old clock.
The slower of seed 2's two pairs took 16 s. It was not traced, and later runs of that seed had none over 4.4.

## Each change

| Left out, with regional fields | Gain |
|---|---|
| The new clock | The heal's p99 is 8.9, 8.0 and 8.0 without it, against 3.3, 3.7 and 3.6. That is nearly all of the gain at this size. |
| The backlog's lane | None on the coast, whose cut is far from full. On the full cut with quick turns, 129 to 152 fresh letters took over a second without it, and 73 with it. |
| Quick books, the one try and telling askers | The heal's slowest pair takes 4.5, 4.4 and 4.6 s without them, against 3.6, 4.2 and 4.0. At the power's return 4, 1 and 1 pairs take over 5 s, against 2, 5 and 1. Among 8,000 nodes that pair takes 7.4 s against 3.9, and 13 against 7 are over 5 s at the power's return. But that run had 1 late letter across a radio, against 5; those were not traced. |
| Greeting under lag | None at this size, beside the rest. Among 8,000, with the agents' change and the back-off's, it took the restart's pairs over 5 s from 48 to 16. |
| No hedges | Within the noise: 133 slow letters on the full cut. |

Greeting under lag first held for any network that was not known to be small. That made search seed 85000050, two nodes on 2.4 kbit/s, late with 29 of 40 dice, against none. It now needs three landmarks, and none of 40 is late. The gain among 8,000 was not measured again.
The hello itself cost little, but it shifted the traffic that followed. A question then timed out just after its letter's copy had crossed, with the answer still on the way. That cost a look-up, a certificate and a round trip of one datagram. Such a timeout can still happen.

The shorter patience after a notice shows only in single traces. In the test of a fibre that returns, 40 of 40 letters arrive within 5 s, against 9 or 10.

## Tried and left

- **A clock in real time at 40 or 120 ms.** At 120, the senders on slow cores were the whole tail: 90 pairs of 4,800 took over 5 s among 8,000 nodes, and none at 240.
- **A clock that is at most 3.2 or 4.5 times as fast under any lag.** Two plain hurricanes went from 0.94 and 1.02 to 0.87 and 1.03, and a coast did not move. Resumes took 0.2 to 0.5 s more, and a split of 70 s would need 4 s for its turns alone.
- **Brief turns of 3 s, with a first timeout that is 0.7 s longer,** took the full cut from 73 slow letters to 54. Idle networks would wait for it too.

**Wrong guess:** that a sender's own lag shows the load which its mail meets. On the full cut the traced senders mostly had under 20 ms, while the cores averaged 74% and the cut's links had queues. So the lanes at those links protect fresh mail, and the clock only spares a machine that is full.

## At full size

A real run of 40,000 at 82d28603 **misses the target.** It had the other work on floods, radios and disks too, and only two slow machines, so the gain is not these changes' alone.

| Real, in seconds | Pairs: p50 and p99 | Nine machines in ten | The run before |
|---|---|---|---|
| The power returns | 4.7; 9.7 | 10.5 | 5.2; 37; 40 |
| The split heals | 3.7; 7.5 | 9.3 | 4.8; 20; 22 |

A pair's time did not depend on when its first letter was offered, as its turn would. So the turns most likely no longer set the tail. The heal's slowest senders were on many machines, most often those beside the cut.
Other mail's p99 was 3.6 s in the heal's 10 s, when the cores were 65% busy and threads queued 13 times as long as they ran. The steps of single real pairs were not traced, since a real run does not record them.

## What stands in the way

- **The work itself** (reasoned from that load). A pair needs its three crossings and its commits, and 22,000 of them come on top of the heal's adverts. Turns only choose whether old or fresh mail waits.
- **A restarted sender holds its earlier letters for 10 s** if no friend stayed on and one is still dark, since that one may yet time the outage. That guards ages and deadlines, and was left. It is one to three pairs of a restart here.
- **A start waits 2 s for dark friends,** which is most of the median after the power's return. A few of 1,600 opened only after 5 to 8 s; those were not traced.
- **One slow machine is a destination of nearly all the others.** With 160 of 3,000 nodes on cores of half the speed and commits of 0.5 s, 119 of the restart's 657 pairs took over 5 s, and 23 of the heal's 1,545. Their nodes opened after 3 to 4 s. So the target by machine may be missed while the pairs' p99 is near it.
