# Links on starved machines: waits, answers and alarms

A real hurricane of 40,000 processes collapsed. Waits for processors were taken for longer links, queues and dead friends, links' upkeep
was a fifth of all bytes, and two thirds of all alarms sent nothing. Figures are single runs in the simulator unless marked real. *Storm*
and *hurricane* have 1,000 nodes, and the hurricane 40 nodes a core at a strain of 11. Other parts changed meanwhile, so compare only within a row.

## Waits

The kernel dates each datagram, the daemon reads the clock again at each send, and each acknowledgement says how long its packet was held.
Length and window go by what is left. Timeouts, lag and patience go by the whole.

| Change | Before | After |
|---|---|---|
| Dated packets, with the next section's riding and alarms: the hurricane's median, ms | 324 | 191 |
| The same: packets, thousands; cores busy when calm | 2,124; 52% | 1,649; 41% |
| A flight remembers that it filled the window: parcels that cross 20 Mbit/s under 50 ms of lag | 448 in 10 s | all 1,500 |

Lengths now move about 5 times in such a hurricane. A relay that is late is still unseen, so a length shrinks only once three samples
agree. Real, with 300 processes and the lab on one shared core: the relay was 229 ms late on average in the cold start, and no node had logged a
link as down by its end. The hurricane that followed had 2 false deaths, no violation and 28 refusals. The cold start did not settle in 90 s.

The fibre that held 2 kB was not lag's doing alone. One acknowledgement of a burst released all earlier parcels before the newest was measured,
so the window never looked full, and never grew.

**False deaths.** Before, only a late answer to the *newest* packet counted as a stall. A friend that reads a backlog answers its newest packet
promptly, so its pause went unseen. And a friend on a crowded machine got no more patience than one on an idle machine. Both are mended.
A real hurricane of 8,000 then had 75 false deaths, against 3,501 in 40,000. Those 75 were not traced.

| More patience | Result |
|---|---|
| 0.8 s of silence for all, and not 0.4 | False deaths 1 and 2, to 1 and 0. p99 of `social` 554 to 848 ms, and of `front` 268 to 312. Not kept. |
| 16 times the node's lag | The hurricane's p99 from 3,718 and 3,547 ms to 4,020 and 4,220, with no false death either way. Not kept. |

A wrong guess: a node's own wait was at first believed in full. One pause of 6 s then made it put off its resends for 3.8 s.

## Answers and alarms

| Change, in the storm | Packets, thousands | Alarms, thousands |
|---|---|---|
| Answers ride on replies and on busy wires, parcels that carry one ask for none, pings share wake-ups, and the pacer hears when nothing more waits | 1,898 to 1,649 | 958 to 505 |
| The gap between probes no longer grows with the present time. Each probe had taken a dozen alarms. | | 92 were counted, of 395 |
| Wait 20 ms and the lag for a reply, and not 10 ms | 10 fewer, in the hurricane | the same |
| Not kept: urgent adverts' answers wait too | the same; 40 fewer in the hurricane | 213 to 249 |
| Not kept: a heartbeat of 5.9 s. p99 of `social` went from 554 to 668 ms. | 45 to 70 fewer of upkeep | |

Pings on a tick that all links share were ruled out on paper. A node is woken ten times a second anyway, so a ping that may go 0.6 s early
needs no alarm at all. An end stops waiting for replies when most come late, because then the wait costs an alarm and saves nothing.

What is left of upkeep in the storm, in thousands of 1,106: answers to mail 146, to adverts and the directory 80, pings and their answers 119,
dials 26, and probes 16. Receipts with no answers were not tried: one in eight would be lost on its way for seconds.

## Dead links and resends

| p99, ms | Storm, two seeds | `front` | `social` | `thin` |
|---|---|---|---|---|
| Unchanged | 294; 301 | 506 | 776 | 637 |
| **Step round a doubtful link** | 290; 281 | 308 | 562 | 586 |
| And doubt a link with under 2% of failures after one miss | 287; 273 | 293 | 506 | 769 |
| The same, only on long links with no lag | 287; 280 | 310 | 544 | 594 |
| A timeout's least slack of 2 ms, and not 8 | 300; 287 | 521 | | |
| A first timeout that leaves out the friend's queue | 313; 303 | 437 | | |

Only stepping round was kept. The shorter timeouts moved p90 by 3 ms at most, for 4 to 34% more resends. In the starved hurricane stepping
round gave 5,604 to 5,098 ms on one base, and 6,022 to 6,916 on another.
