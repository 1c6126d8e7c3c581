# A search over whole networks

## The problem

The product fitted the reference coast, whose cuts are 2% used, and collapsed on a network with thin bridges. The fault search could not have
shown that: its graphs have at most 40 nodes, and no towns or cuts. Nor did a report say what a full link was full of.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Does the rival play the flood? | No. | It refuses nothing, so it would be late under any real flood. Every flood seed would be listed apart, and its lateness excused. Not measured. |
| What is a link's usual level? | What it carried in the calm first 20 s, against 20 s with no offers, 30 s after the drain. | Under load, a link that was idle may later carry a whole conversation, so single links can't be compared. That comparison is only made in total, as `tail`. The price is leniency: a link may stay as busy with adverts as it once was with mail. |
| Where are bytes sorted? | In the simulator, which asks the node what the packet in its hands holds. | Counters in the relay would miss resends and headers, and would count packets that the link's buffer drops. This way the kinds add up to the link's bytes exactly, and a real node counts nothing. |
| How is a failure made small? | `--nodes`, `--no-weather`, `--no-flood`. Each part of a seed has its own random stream. | Shrinking by rows, as the fault search does, would need hundreds of runs of minutes each. |

We expected to need hundreds of nodes. Most kinds of failure showed at 40, where a seed takes about a second: what matters is the thin cut.

## What it found at first

All in the simulator, on the day that it was written, while names, links and overload were being rebuilt.

| Seeds | Failed |
|---|---|
| 1 to 60 at 40 nodes, with a flood | 17 of 21 |
| The same, the seeds that draw no flood | 2 of 39 |
| 41 to 100 at their own size, up to 1,000 nodes, floods left out | 9 of 34 |

| Seed | Symptom | Cause |
|---|---|---|
| 46 at 40 nodes | A flood never drains. | Many senders write to ten names each. Each name always had room for eight letters, and a node refused only with 16 names in line. So 3,768 of 4,169 were accepted. |
| 44, calm | Queues grow after the last offer, from 4,700 packets to 8,100 in 80 s. | Bodies and look-ups went on being repeated, with a gap that is capped below the round trip, into queues that drop nothing. |
| 44 at 40 nodes | The cold start takes over 90 s. | An answer that came after its fetch had expired was discarded and asked for again: 75 kB of 94 in one minute. |
| 26 | Late after a split. | The split elected 13 more landmarks. Their news and pages took more of the bridges than bodies did. |
| 46 and 3 at 40 nodes | Bodies take up to 84 hops among 40 nodes. | A hot bridge routed its whole queue again twice a second. Without that, the p99 of hops fell from 77 to 8. |
| 48 at 40 nodes | Adverts go on for over a minute after the drain. | A price fell by 0.05 nepers a second, even on an idle link. A fixed 0.5 a second was not enough; a fifth of the price at each step was. |

After the first repairs (late answers are used, a node refuses by all that waits for congested names, and an idle link's price falls fast), the 39 seeds
with no flood all passed at 40 nodes. Of the 21 floods, 15 still failed, and three did not drain. In those that we looked at, minutes of mail are accepted before
any sender has a sign of the jam. In seed 33, 43 of 45 letters of 16 KB were accepted for a cut of 30 kbit/s, about one or two from each sender.

Routing a hot bridge's queue again was then tried with and without, once each. Neither wins, so it stayed.

| | With | Without |
|---|---|---|
| Seeds of 60 that fail at 40 nodes | 15 | 13 |
| Violations in the flood seeds, but for seed 29's 1,735 refusals | 258 | 411 |
| Their mean `tail` | 7.0 | 3.9 |
| Harborline's `thin` at 2,000 nodes: p99 in ms, and control in B/s | 747, 200 | 667, 191 |

## New seeds at full size

That all seeds with no flood passed at 40 nodes did not carry over. At fa019c6, 93 of seeds 9001 to 9100 ran to their end, and 46 failed. The seven that were stopped
(9003, 9011, 9016, 9030, 9087, 9089 and 9095) were the slowest to play, so the true share may be higher.

| Violations | Seeds |
|---|---|
| With no flood | 9002, 9007, 9012, 9018, 9022, 9041, 9047, 9051, 9056, 9074, 9080, 9082, 9092; and 9072 and 9079, which are apart |
| With a flood | 9009, 9026, 9027, 9033, 9053, 9061, 9063, 9075, 9078, 9088, 9096 |
| With a flood that did not drain | 9042, 9048, 9071, 9076, 9086 |

Only 9076 was looked at. Its fullest bridge, of 28 kbit/s, is 97% used, nearly all by bodies, so it had accepted more than it could carry.
30 seeds were `loud`, many with the directory's traffic.
