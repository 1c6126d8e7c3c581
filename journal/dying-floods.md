# The floods of a blackout and a split

**Problem.** At 40,000 real processes, p99 between sound machines was 0.75 s in a calm and 2 to 3 s in the blackout and at the heal, while adverts woke every node.
The aim was to count those packets by cause, and remove the largest. **A seventh to a fifth of the adverts' packets went, and nearly nothing of those at the power's return and the heal.**

All figures are single runs in the simulator, with `--groups 4 --nodes-per-core 40`. None of this was timed on real processes by itself.

## What the packets were

A patched build charged each batch to the news that first hurried it, and knew which landmarks were dead or cut off.
A hurricane of 3,000 has six towns and 90 landmarks, so the edges of its blackout outweigh the rest. The *dense* coast stands for a large one: towns of 60 to 75 nodes, three times the landmarks, and a strain of 6.

| Dense, 3,000 nodes: a node's packets in the 20 s after | The blackout | The split |
|---|---|---|
| All; a calm has 210 | 407 | 475 |
| Dead landmarks: withdrawals | 29 | 31 |
| **Dead landmarks: fronts, and answers to requests** | 24 | 51 |
| Dead landmarks: falls | 8 | 17 |
| Dead landmarks: hurried by a packet | 9 | 22 |
| Dead landmarks: requests for an epoch | 16 | 20 |
| Live landmarks: all | 58 | 33 |

Each packet also brings a share of an answer. On seed 1 of the plain hurricane, small fields were a sixth of the adverts' packets, and on the dense coast under a twentieth.
Widened fields, narrowing and restarts' tables were thus not worth a change: tables took 3 packets a node.

The surprise was the fronts. **Dead fields came back,** an eighth to a quarter of them at each node. An epoch spreads only as far as it is needed, so at rest the nodes have different ones.
A node that had withdrawn took the newer epoch of an echo for word from the sink. That spread as an urgent front over all who had withdrawn, and the withdrawal followed it again.

## What was built

| Each adds to the last; two dense coasts | A node's packets of adverts | All its packets | p99, ms |
|---|---|---|---|
| 3,000 nodes, before | 344; 323 | 1,472; 1,394 | 1,310; 1,048 |
| A withdrawal carries its epoch, and spends it | 305; 294 | 1,391; 1,336 | 1,222; 1,061 |
| While landmarks are dying, only a new epoch brings one back by a longer way | 296; 289 | 1,378; 1,325 | 1,185; 1,036 |
| A withdrawal counts its hops, and from six on they are dying at once | 249; not run | 1,305 | 1,063 |
| 1,500 nodes: without and with the hops | 215, 183; 189, 162 | 1,154, 1,107; 1,132, 1,102 | 877, 781; 756, 709 |

A node took landmarks to be dying half a second after it had lost three. The head of a wave is always ahead of that, so it crossed the whole network at full pace.
With no wait at all, the last row's adverts took 164 and 141 packets, and with three hops 183 and 145. Six were chosen since a town's search for its other bridge must stay quick.
In a larger network more of the nodes are beyond them (reasoned). A landmark that retires also [says so](cold-start.md).

Versions 0.6 and 0.7 skip the new numbers of a withdrawal, by reading. No older program was run.

## On other coasts

These have the cold start's changes too, and none of the day's other work.

| Before, after; three seeds | Packets a node | p99, ms | Slowest resume, s |
|---|---|---|---|
| Hurricane of 3,000, strain 4.5 | 3,036, 2,950; 3,165, 3,077; 3,156, 2,985 | 820, 781; 1,235, 1,165; 764, 722 | 9.6, **10.5**; 10.4, **11.4**; 11.1, **15.1** |
| Its blackout's first 10 s | 314, 305; 340, 321; 302, 273 | 1,925, 1,759; 5,237, 5,079; 1,608, 1,439 | |
| Its split's | 264, 220; 290, 228; 263, 223 | 862, 672; 807, 700; 911, 750 | |
| Its power's return | 269, 269; 317, 310; 293, 287 | 2,401, 2,353; 2,775, 2,755; 2,979, 2,874 | |
| Its heal | 266, 265; 273, 270; 294, **299** | 1,204, 1,105; 1,261, 1,130; 1,416, 1,219 | |
| Storm of 1,000 | 3,194, 3,146; 3,175, 3,105; 3,298, 3,227 | 358, 360; 323, 326; 389, 389 | 8.2, 4.9; 4.3, **5.2**; 6.2, **6.9** |
| `radio`, 1,200 | 2,464, **2,689**; 2,388, **2,498**; 2,457, 2,374 | 1,738, 1,750; 1,554, 1,587; 1,338, 1,353 | |
| `islands` | 6,625, 6,276; 6,521, 6,161; 6,421, 5,915 | 23,668, 17,244; 24,312, 17,081; 23,894, 23,278 | |

The slower resumes were not traced. `islands` had 75, 90 and 58 late letters, and has 12, 17 and 38. On `radio` with regional fields, the hops took 2,429 packets to 2,287 and 2,187 to 2,246, so a few percent there are the dice.
**The risk is a live field that is taken for dead.** On two `thin` coasts of 1,500 with short processors, p99 was 1,631 and 3,797 ms before, 1,684 and 3,951 with the epochs, and 1,683 and 4,615 with a trial of four hops. Six were not run there.

## What failed

Packets of adverts on the two dense coasts of 1,500, against 215 and 189 with no hops.

| Tried | Packets | |
|---|---|---|
| A false peak goes just below its fallen way up, so that a fall is absorbed within a few hops | 297; 234 | It was the boldest guess. The flat top that it leaves probably falls again at every tick. |
| A dying field waits for its last way up | 434; 401 | It loses half as many live fields. |
| It goes with its strongest way only; or with that whatever is left | 247 against 183; 209 and 182 | |
| A beat of 0.2 s while dying, to be done sooner | 271; 219 | |
| A beat of 2 or 3.4 s, with six hops | 173, 143; 149, 126 | It saves 2% of all packets at most. A dead field would outlast a split of a minute at 19 hops (reasoned). |
| Every epoch spreads on the ticks | 213; 184 | 65% more adverts. |
| A packet hurries no dying field | 220; 192 | |
| Friends that have withdrawn hear on the tick | 233; 194 | |
| Requests stay urgent while dying | 193 against 183 | No fewer letters were late. |
| A dying field gets no new allowance across a gate | 478, 506, 537 against 434, 603, 519 | These are three coasts of 3,000 with hamlets. |

## What stands in the way

- **The heal and the return are mostly mail.** Of the dense heal's 190 packets a node above a calm, fronts and better ways are 60. [Those were chosen](first-links-back.md) for the p99, and their cost in delay shows only from 6,000 nodes on, so they were left.
- **A blackout withdraws live fields too,** a tenth of them on the dense coast, and their repair waits 2 s among the dying. No local sign tells them apart. Ordering nodes by epoch first would, but versions 0.6 and 0.7 order them by level.
- **Hails** are 4% of the packets in the hurricane of 3,000, before their answers, and 1% on the dense coast. Each goes to every lower friend, and only one takes it. They stay in the districts that have lost members, so they were left.
