# Dead links: scouts and the alarm

Figures are ms, from the simulator, with 1,000 nodes for 60 s unless a table says otherwise. About 10 ms of a storm's p99 is noise, and 30 or more of a hurricane's.

## The problem

`sim --breakdown` had one column for all that came before the body left. It now follows a letter back through every packet and sync that it waited for.
Stamps inside mail would have gone stale with each change of the exchange, so it goes by times alone.

In a storm, 67% of the slowest 1% met a dead link, for 212 of their 775 ms, and repeats took 173 more. There were three causes.

- An idle link is pinged every 4 s, so mail found most dead links, one after another.
- A packet could step round a doubtful link once, by four hops, and never backwards. Otherwise it waited 400 ms for the link to be given up, and often as long again for the field.
- A look-up that was turned back to a node which still held it was dropped as its own repeat. Its slips are now part of what makes a repeat.

Earlier prototypes on 891f273, at 2,000 nodes, took a p99 of 616 to 570 with further steps round, to 568 with an alarm, and to 548 with both. Branching at the first miss gave 589.

## Ways round

*Cuts* has a tenth of the links cut for 3 s, three times in 25 s. Its figures are for the letters of the 2 s after each cut, on two seeds.

| Cuts | Mean | p90 | p99 | Packets a letter |
|---|---|---|---|---|
| One step round | 335 | 680 | 1,314 | 292 |
| The packet itself searches, and lists 12 dead ends | 305 | 513 | 1,082 | 287 |
| It also searches when it slips, or the field is withdrawn | 304 | 530 | 1,096 | 293 |
| **A copy searches, and lists 16** | 296 | 512 | 951 | 300 |
| The alarm alone | 277 | 450 | 1,020 | 333 |
| The alarm, and the packet searches | 268 | 425 | 896 | 339 |
| That, with doubt after one miss while alarmed | 271 | 448 | 887 | 340 |
| That again, and friends whose voltage may be an echo count for less | 271 | 451 | 1,004 | 344 |
| **The alarm, and a copy searches** | 262 | 424 | 752 | 339 |

A dead bridge makes a whole town one dead end. A packet that searched it used up its list, and then paused for over a second on its slips. A copy can simply be dropped, while
the packet waits where the repair will begin. And on a sparse network of long links, a false doubt would have sent the only copy on a walk of seconds.

The rows with a copy also sent scouts for stranded packets. That gained nothing in a storm or on `social`, and cost a hurricane 840 bytes a letter, since most of those are for dead names. It is left out.
A list of 8 spares a hurricane 230 bytes a letter, but raises the mean of a storm's slowest 2% from 439 to 482.

A link with few samples needed up to five misses to be doubted. A sound one now needs two. Stopping its parcels that early too broke two tests of lossy and misrated wires, so that still waits.

## The alarm's price

These are with the later, overlapped exchange, on two seeds each.

| | Storm: p99 | Mean of the slowest 2% | Worst 10 s | Packets | Hurricane: p99 | Packets |
|---|---|---|---|---|---|---|
| No alarm | 411 | 497 | 607 | 183 | 492* | 244* |
| Friends are alarmed by one loss | 390 | 439 | 468 | 187 | 475; 498* | 259; 259* |
| **By a second loss** | 390 | 439 | 498 | 185 | 484 | 253 |
| By one loss, with no scouts | | | | | 577* | 254* |

A star is without [second copies](far-letters.md). A hurricane's links fail one by one, so there the alarm gains nothing, and still costs 4% of the packets. Scouts gain it 80 ms for 600 bytes a letter.

When a tenth of the links fade for 0.8 s, the alarm finds what would have passed unseen. Packets a letter went from 153 to 248, for a mean of 244 in place of 268.
Giving 1 s more to a link that no packet waits for brought that to 212.

On 200 real processes on four full cores, a storm raised 214 alarms by the first rule, 195 of them within 8 s around the great cut. So late processes seldom raise one.

## Not built

- A flood of the alarm. The one prototype never fired, and the wave is past in about 0.6 s as it is.
- A search in parallel, by flooding the dead end. It would take hundreds of packets for each one that waits, also for dead names (reasoned).
- Doubt after one miss on long links. On `social` p99 stayed at 724, for 2% more packets.
