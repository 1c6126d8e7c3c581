# Rivals

The question was whether Voltmesh is better than the alternatives, and which part of it earns that. The current
figures are in docs/rivals.md. All scenarios are the reference coast with seed 11 unless another is named, and every
figure is one run.

| Voltmesh figures | Commit |
|---|---|
| Packet sizes | fa044db |
| Simulated, in docs/rivals.md | 7b0f5ef |
| Real processes | 2094b5b |
| Earlier rounds of the splitting experiment, below | 766184c, 11a6c16 |

## A fair rival

A flow model would have been quick, but it has no p99. So the rivals send packets over the lab's radio model. Their
sizes come from a build that tallied each layer in a simulated run of 49,547 messages: 32 bytes for the link, 35 for
the envelope, 46 for the seal (183 with a certificate), 35 for a piece's header, 26 for a receipt and 30 for an
acknowledgement. They are constants, and must be measured again if a format changes.

The same tally counted 793,054 datagrams for keepers against 51,244 pieces: 16 for each message. That is most of why
Voltmesh spends 9.2 kB of overhead on a message and least delay 2.7 kB.

Where the model had a choice, the rival got the better side: lost acknowledgements are free, and short messages go
strictly ahead of the rest of long ones. The first version failed that rule once. A packet that was inside a node when
it stopped stayed there, and the checker reported a message 44 s late. Now it starts again from its sender.

**Least delay at 40,000 nodes** needs four million exact paths, under prices that move twice a second. A tree for each
destination would have to be rebuilt at each step, and estimates from a few landmarks looked too loose; neither was
built. The lab keeps the unpriced delay between every two nodes (3.2 GB, about 130 s of processor time) as the estimate
of an A* search. The rest of a run at load 10 then takes one to two minutes.

**The electric rival** inverts the Laplacian, and applies a rank-one update for each fault that splits no island.

The priced rival first had a copy of the price rule, and now calls the relay's. The rule changed in between, from steps
of 1 s to 0.5 s with a look at the queue's length. That cut the rival's p99 at load 60 from 658 to 277 ms.

## Splitting by current

The expectation was that the rotor would carry a good part of the gain. It doesn't. The variants change three lines:
`turnRotor` returns the strongest link, `charge` is skipped, and `resistQueues` is skipped in either case.

| Busiest link, and p99 in ms | Rotor | Strongest link |
|---|---|---|
| 766184c, prices, load 20 | 61%, 411 | 59%, 413 |
| 11a6c16, prices, load 30 | 71%, 460 | 71%, 466 |
| 11a6c16, prices, 4,000 nodes, load 15 | 60%, 462 | 58%, 462 |
| 11a6c16, no prices, 4,000 nodes, load 2 | 13%, 459 | 13%, 455 |
| 7b0f5ef, prices, load 40 | 94%, 948 | 95%, 1,393 |
| 7b0f5ef, prices, seed 12, load 32 | 99%, 914 | 99%, 993 |
| 7b0f5ef, no prices, load 5 | 48%, 352 | 47%, 347 |
| 7b0f5ef, no prices, load 10 | 99%, 515 | full, 52,010 |

The rotor, with the resistance of queues, helps only the tail at the edge of overload, and costs 0.01 to 0.05 of
stretch. Prices multiply the highest load by about four. Without them Voltmesh is worse than least delay at 1,000
nodes (48% against 30% at load 5), though better at 4,000 (13% against 18% at load 2).

Splitting as such does work. With no leak, the busiest link carries a quarter of what it does under least delay, at a
stretch of 2.95. The leak that makes fields quick and local also puts 92% of the current on one link.

The surprise was how good that textbook scheme is when its solve is free. Its paths are three times as long as they
need be, and its p99 is still no worse than Voltmesh's.

## What stops Voltmesh

| Highest load at 1,000 nodes | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| Least delay | 13 | 23 | 46 |
| With prices | 65 | 127 or more | 127 or more |
| Electric | 54 | 115 | 127 or more |
| Voltmesh | 33, not 35 | 24, not 32 | not run |

So "twice least delay" holds on seed 11 and not on seed 12. On both, the link that fills is a 250 kbit/s radio that
leaves the busiest or the second busiest sender, not a bridge. The likely cause is that sender's copies for a keeper,
which take their own link whatever its price. This was not confirmed by counting that link's packets.

## Yggdrasil's router

The machine was shared, so the range of its one-minute load average is given. Real nodes that wait for the disk count
in it, and it takes minutes to fall after a run that overloads the machine.

| Run | Result | Load average |
|---|---|---|
| Ironwood, storm | p99 6,234 ms, recovered in 25 s | 18 to 49 |
| Ironwood, calm | p99 793 ms | 30 to 140 |
| Ironwood, load 10 | 99.38% within 2 s | 24 to 34 |
| Ironwood, load 11 | 99.07% | 85 to 314, falling |
| Ironwood, load 12 | 96.87% | 116 to 560, falling |
| Ironwood, load 15 | 91.94% | 33 to 80 |
| Voltmesh, storm | p99 410 ms, recovered in at most 2 s, no violation | 19 to 71 |
| Voltmesh, calm | p99 350 ms, no violation | 21 to 82 |
| Voltmesh, load 5 | 99.97% within 2 s, p99 1,115 ms | 297 to 553 |
| Voltmesh, load 10 | 64.9%, 60 offers refused | 107 to 651 |
| Voltmesh, load 20 | 0.9%, a quarter refused | 25 to 953 |
| Voltmesh, load 10, folders in memory | 100%, p99 367 ms | 115 to 196 |
| Voltmesh, load 20, folders in memory | 25% | 115 to 500 |

Ironwood's timers were at most 5 ms late at the 99th percentile in each replay, so the load did not hold it back. An
earlier run of the same storm, made elsewhere, gave it a p99 of 10,807 ms; the better figure is the one compared.
If recovery means 99% within 1 s for both, the times are 1 s and 27 s. The stretch of real processes comes from traces
after the run, so only the calm one is compared.

Twice its load would be 22. The simulator reaches 33, but real processes on one machine do not reach 10. At load 20,
over 1,000 threads were waiting for the disk and no core was idle. The runs in memory show that the disk is the first
limit and that another comes before load 20. The overload also feeds itself: in both runs at load 20, fields grew from
about 140 a node to over 400, control traffic to 800 to 1,000 bytes a second on each link, and messages took over two
copies each. Neither had drained 60 s after the last offer. Fewer syncs and fewer datagrams for keepers would attack
both limits.

## Later

A busy sender's copies did fill links at 1,000 to 4,000 nodes. At 40,000 it was something else: see [hot-links.md](hot-links.md).
Voltmesh's highest loads in docs/rivals.md are of 61702da to d670c00. The `priced` rival was not run again after the ceiling of a
price began to grow with use.

At d670c00, 1,000 real processes ran at load 5.5 on 8 cores. A message caused 78 packets on all links. The nodes took 4.8 cores and the
lab about 1.5, which is about 140 µs of a node's time for each packet. The shared disk was 86% busy,
with 9,400 flushes a second from all its users. At that cost load 22 needs up to 25 cores, so the limit is the waking of processes and
the disk, not routing. The busiest link was at 30%.
