# The first links back

Figures are single runs in the simulator, unless they are called real.

## The problem

In the [second real hurricane of 40,000](real-hurricanes.md), 3,500 fresh letters across the split took over a second in the 10 s after its heal. Their p90 fell only slowly, from 7.2 s to 1.2.
Processors were not the cause. Away from the slowest machines, far letters on one side had a p90 of under 1 s throughout.

The statuses that the lab had noted of late senders showed it. Most of the cut's 191 links that they showed were idle, but three held 430 to 1,100 packets. One was still full after 10 s, at a price of 16 nepers.

Links return over about a second, and the landmarks' fronts take the first. A better way was told at once only if a packet had waited for that field, and [not at all under lag](turns.md#leaps). Otherwise it moved one hop in each tick of 3.4 s.
A price cannot help, since the nodes behind it have not heard of the other links.

## The model

| Tried | What came of it |
|---|---|
| 8,000 nodes at the usual load, on short processors | No such queues. What crowds onto the first links is the absolute load. This split, too, was of 30 s. |
| 5,000 and 8,000 nodes with five times the mail across the cut, and a split of 30 s with scaled waits | None either. A withdrawn field's row lasts 30 to 60 s. While it does, a front that is over 16 nepers below its best is refused. That, or the marks of waiting packets that the row keeps, spared these runs. |
| **The same, with those rows swept before the heal** | The first second's p50 and p90 were 2.3 and 5.7 s, against the real 2.2 and 7.2. |

That model has 8,000 nodes, 91 cut links, a backlog of 69,000 and a fixed lag of 8 ms.

## Options

| Fresh letters across the cut, in 10 s | Over 1 s | All letters over 2 s | Packets a node and second |
|---|---|---|---|
| Before | 1,435 | 726 | 73 |
| A new link tells landmarks first, alone | 1,374 | 627 | |
| Leaps under lag too, if a packet has waited | 501 | 134 | 68 |
| Those on a beat of 0.2 s, and a new link tells landmarks first | 578 | 172 | 66 |
| **The same, whether or not a packet has waited** | **327** | 34 | 63 |
| That, with turns from 3 s on, and the fresh lane for old bodies that a new letter waits behind | 337 | 43 | 62 |
| Rows kept through the split, alone | 377 | 63 | 74 |
| Rows kept, and leaps | 308 | 42 | 76 |
| Rows kept, and the chosen design | 286 | 22 | 72 |

The chosen design costs fewer packets than none, since mail on wrong ways caused more hops, prices and urgent repairs. Landmarks first gains little here.
It is kept for the real tables, which have four times the fields and take over a second to cross (reasoned). To keep rows would also change how a restarted district's landmarks return, so it was left.

As built, the beat lasts for 4 s after a large return of landmarks. A node that has just started sees no such return, and a small network takes no part.

## On new seeds

These have a split of 70 s, `--groups 4 --nodes-per-core 40 --strain 1.7`, and as much mail across the cut as 30,000 nodes have.

| The heal's 10 s: before; after | 6,000 nodes | 8,000 | 10,000 |
|---|---|---|---|
| Letters over 1 s, of about 10,000 | 1,009; 358 | 1,352; 346 | 729; 199 |
| p99, ms | 3,863; 1,596 | 4,874; 1,557 | 2,161; 1,229 |
| Packets a node and second | 84; 75 | 75; 63 | 61; 53 |
| Cores busy from 5 to 10 s, % | 67; 58 | 63; 51 | 49; 42 |
| Slowest resume, s | 15.3; 15.2 | 14.6; 14.7 | 14.6; 14.6 |

Three whole hurricanes of 2,000 at a strain of 4.5 had 79 letters over a second at the heal before, and 70 after. At the restart they had 187 and 191, and in the blackout 137 and 133.
A whole hurricane of 5,000, with only the mail across the split and seven times as much, went from a p99 of 6,779 ms to 2,213, with other changes too.
No run had a violation. A run at load 40 gave the same p50 and p99. **No real run has had the change.**

## Where the time goes

Mean ms of the letters that took over a second, among those offered in the heal's first second. They are four fifths of all that are left. The model is the one of the options.

| | Before | After |
|---|---|---|
| Letters | 552 | 266 |
| Links' delay | 534 | 412 |
| Airtime | 263 | 199 |
| Queues | 1,495 | 460 |
| Links' resends | 37 | 31 |
| Syncs | 57 | 52 |
| From one try to the next | 453 | 243 |
| Held at an end, mostly for a route | 255 | 124 |

The first links must still carry the first half second. In eight traces, each letter was behind its own pair's backlog, which must go first and leaves as a burst over radios.
The model's pairs have five times the real backlog, so it overstates that. A letter across the real split takes 0.52 s in a calm, and the fronts about a second to reach everyone, so few of the first second's can be on time.

Outside the heal and the restart, the real run's slow letters were these:

| | Over 1 s |
|---|---|
| The calm first minute | 115 |
| The blackout's first 10 s; the split's | 236; 250 |
| One machine that was full before any fault: letters to it from 160 to 180 s, 220 to 229 s, and after 270 s | 299, 219, 144 |
| From 120 to 135 s, as two machines got their power back; from 230 to 265 s, with two cut off | 342; 1,028 |
| Bodies of over 1,500 bytes, at any time | 368 of 1,670 |

## The resume of 27 s: not traced

In the real run, 21 pairs got their backlog more than 19 s after the heal. Sixteen had an end in the town of the full machine, and one in the town of the fullest link, where it took a late turn.
The other four took 21.4, 21.8, 23.3 and 27.3 s, and have this in common:

- Each pair's first letter was offered within 4 s of the split, and expired 12 to 18 s after the heal. Their later letters arrived 4 to 16 s after that, which is 124 to 136 s after the first offer.
- The senders said that they waited for an answer at every look, and repeated no body. In two, a new letter just after the heal did not help. Other senders across the split reached two of the names meanwhile.

| Suspected | What speaks against it |
|---|---|
| An anchor on the sender's side keeps it trying through the split, so that after 18 timeouts each loss costs 10 s | Such pairs exist in the simulator, but reached 13 timeouts at most. It would also take two losses. |
| They waited for the call that follows 120 s of silence | Pairs that began later would then have been later still, and none was. |
| A relay holds a body of the flow, and drops its repeats | By reading, it drops them only while its link has a queue. |

Two hurricanes of 4,000 and 5,000 nodes, with seven or eight times the mail across the split and the old routing, resumed within 20 s. **So the cause is unknown, and nothing shows that it is bounded by 30 s.**
The next real run should note a late sender's address for the name, its timeouts and silences, and whether it has called.
