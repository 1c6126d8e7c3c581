# Backpressure

Figures are from the simulator, one run each. "Town" is one town offering ten times its two bridges (3 Mbit/s) to names all over
the coast. "Shelter" is everyone offering as much to one name. A body is 800 bytes, and costs about 1,400 on the bridge.

## Relays

Credits for each destination on each link need state for every pair. Shared credits deadlock. A relay takes whatever comes, and
pushes back in two ways: a stop for one destination, which lapses after 2 s, and a gate by hop count when it is full. A ring of
nine relays with all gates closed delivers all of 36,864 bodies with no sender resending.

## A town that writes to everyone

Wrong guess: a window for each destination is enough. No window is below one piece, and each flooder had 400 destinations.

| Design (500 nodes) | Bodies across, kbit/s | Copies of each | Late resumes |
|---|---|---|---|
| Windows for each destination | 7,677 messages of all kinds in 130 s | 1.9 | 328 |
| One count of letters, and 429 once receipts are marked | about 450 | 2.8 | 165 |
| The same, with look-ups marked too | 800, falling to 70 | 4.8 | 17 |
| **Peers take turns to send, from the first letter** | 1,100 to 1,650 | 1.33 | 0 |

Refusing alone failed because the first second's letters were already accepted, and their resends did the rest. These two designs
were replaced before they were committed.

It still collapsed at 1,000 nodes, where feeder links queued for longer than any timeout.

| Design (1,000 nodes) | Bridges useful | Light sender delivered | Late resumes |
|---|---|---|---|
| Turns | 39% | 51% | 87 |
| Relays tell a sender that its body is queued | 73% | 61% | 4 |
| Near names are never refused | 68% | 78% | 23 |
| **A roll that came over a priced link is ignored** | 98% | 100% | 0 |

A flooder's own mail to its neighbours must not be refused, but a name's homes are across the bridge, so the sender can't look up
which names are near. It calls the roll at nearby landmarks. The third row got worse because landmarks beyond the bridge had
answered too, whenever its queue was short for a moment.

## Everyone writes to one name

- Small fields ignored prices, so one 250 kbit/s link took a whole district's mail. Pricing all small fields would cut nodes off
  from their anchors. Now only a backlogged destination's field feels them, and that node turns its voltage up. At 500 nodes, late
  resumes went from 22 to 1, and 40% of the flood arrived in place of 29%.
- A stop at 48 bodies made a parking lot: senders who joined the way last took most of it. Allowing each sender two bodies first,
  with the notices, took late resumes at 1,000 nodes from 1,079 to 12.
- A cap of 12 nepers in place of 8 took the bystanders' p99 at 200 nodes from 2.7 s to 1.0 s. At 1,000 nodes late resumes went
  from 12 to 89, mostly early refusals. Other changes were in the same runs.

[hot-links.md](hot-links.md) has what replaced the heating of fields.

## When to refuse

A wait was estimated from the window and the round trip. That was wrong both ways.

- After a repair the window is one or two pieces, and the queue is what the outage stranded. Ordinary senders got 429, some for 60 s.
- In a flood nothing was refused for 10 s, or under 64 letters, and accepted mail then waited for over 30 s.

Now the estimate is the queue over the rate at which it has lately drained. Stranded mail is left out for 30 s, and `Retry-After` is
at most 5 s. The cases below are coasts of 200 at load 8, with a third cut off for 44 s, one name that gets a fifth of the mail, and
one body in 300 of 64 KiB.

| | Before | After |
|---|---|---|
| Offers refused, on two seeds | 17 and 46 | 0 and 0 |
| Four senders flood one name until 50 s; its last message arrives at | 153 s | 96 s |
| Late resumes when everyone floods one shelter, 1,000 nodes | 14 | 0 |

Bundles, sag and faster keepers are in the same rows. The checker also changed: it now finds every cut before it judges a row.

Wrong guess: the drain alone could judge a few letters too, after 4 s. The fault search refused bursts behind a stalled link in 5
seeds of 1,500. So under 64 letters a relay must have said that it holds one, and either they have come in every second for 4 s,
or the oldest has waited 10 s and the old estimate agrees. Two more seeds of 3,000 then refused small letters behind one large one,
so under 256 KiB each letter counts as one piece.

A flood to one name also filled the backlog of writes, and so shut out its sender's mail to others. Names with little waiting now
have half as much room again.

## A throng

When 1,000 nodes flooded one shelter (seed 828), the simulator had 6,710 `late_resume`. All were from the shelter's own town, whose mail crosses no full cut.

- The shelter has four fibres, which meet only at itself. So each keeper's copies have one fibre, and it takes 2,000 messages a second of the 4,700 offered.
  Wrong guess: detours start too late on a fast link. Starting them at the widest window changed nothing.
- Every window was down to one piece, and 1,000 pieces are more than the keepers' backlog should be. So every receipt was marked, and each sender got one piece a round trip.
- Under 128 letters, only a relay's notice could cause a refusal. No relay held anything, so each sender took 128 letters, and the median accepted one waited 36 to 42 s in the two largest towns.

| 120 s | `late_resume` | Accepted, and over 30 s late | Bystanders' p99, ms |
|---|---|---|---|
| Before | 6,710 | 171,738 | 374 |
| Eight marked receipts in a row count as a notice | 4,028, all refusals | 8,449 | 366 |
| And senders within 0.8 of the mean hops are not marked, and get landings | 12 | 19,398 | 362 |
| The same with 0.7 | 794 | 13,580 | 367 |
| In its place, landings ask for a pause, by the square of the round trip | 0 | 9,259 | 356 |

Equal rates can't pass: the town's senders need 4.7 messages a second, and a fair share is 2. Sparing them by hops held the backlog at its hard limit, where far senders' pieces
waited for a timeout. It was never committed. A pause lowers the backlog instead. It does make rates unequal, as TCP's are, but only among over a hundred waiting receipts.

Other shelters and coasts, for 70 s, showed two more faults. With a town of 252, far senders at a message a second still left too little. And bystanders waited for one packet of each
flooder at a full link, since senders take turns. So **the pause goes by the cube, a refused sender's may be 1.5 s, and a name with eight senders at a relay has its own lane.**

| `late_resume`; bystanders' p99 in ms | Before | The square | The cube, 1.5 s and the lane |
|---|---|---|---|
| Shelter 7, behind two bridges | 0; 2,662 | 0; 3,839 | 0; 362 |
| Shelter 9 | 0; 620 | 0; 663 | 0; 376 |
| Shelter 11 | 0; 714 | 60; 733 | 0; 382 |
| Shelter 1 of two other coasts | 297 and 6,154; 367 and 389 | 0 and 0; 345 and 398 | 0 and 0; 343 and 352 |
| Shelter 4 | not run | | 121,459; 349 |

On real processes, 350 senders offered 1,400 messages a second to a name whose keeper takes 500. Before, 35,980 accepted messages were over 30 s late, and the ten near senders had 23 refusals
and a median of 51 s. After, 2,130 were, by at most 10 s, and the near senders had no refusal and a median of 0.3 s. The name took about 460 a second in place of 520. The 1,000 processes were tried on 12 cores only,
where the lab itself fell up to 27 s behind: 41,193 `late_resume` before, and 31,730 after.

Later, search seed 206124 had one refusal again: the last letter of a burst that had tailed off passed for a stream of 6 s. A stream must now still have a quarter of its rate.
The figures above are from before that.

### What is left

- **Shelter 4.** The checker finds no cut that is offered too much, so it counts nearly every refusal. The shelter takes 12 Mbit/s of the 30 offered, as much as the others, whose
  keepers' links are the limit.
- **A trap at a field's rim.** Sag has a limit, so a node with one thin link into the shelter's town stays a peak of the field. Up to 600 bodies wait there, and some flooders'
  mail takes over 100 s. The checker exempts it. Commit 89e28d9 led those bodies round by the anchors. For shelter 9, mail that was over 30 s late fell from 24,025 to 7,898.
  But more far mail then reached the town of shelter 11, whose own senders had 322 and 435 refusals on two seeds. Commit 6b7ae10 removed it.
- **A town's flood** passed in five runs on three coasts. A fourth coast has one or two `late_resume` on each of three seeds, and one before these changes. Each is a flooder's first letter
  to a name in its own town that the roll had not listed, so it was refused as a far one. Two came in the flood's first 4 s, and one after 33 s.

## Notices that came too late

Seed 302 of the audit left 20 nodes behind one radio of 250 kbit/s for 44 s. They were offered about 100 kbit/s, yet the link was full, and a letter of 64 KiB took 40 s.
In the simulator each body crossed it 1.6 times, and look-ups took 37 kbit/s. A notice left 0.4 to 0.9 s after a body had joined the queue, and senders time out after 0.5 to 0.8 s.
Each timeout also doubts the address.

| That coast in the simulator, six seeds | `late_resume` | Mean `on_time` |
|---|---|---|
| Before | 6, 1, 2, 2, 3, 4 | 0.966 |
| A least window that would carry the largest letter in 12 s | 6, 3, 2, 6, 6, 7 | 0.964 |
| A notice as any body joins a queue of 0.4 s | 3, 0, 0, 0, 1, 0 | 0.969 |
| The same at 0.2 s | none | 0.969 |
| **That, only for another node's flow of under four bodies** | 0, 0, 0, 0, 0, 2 | 0.971 |

The window was my first guess. It cannot help, since a relay serves senders in turn whatever their windows. Notices for every flow made heavy senders back off from their own queues, and
failed four tests of drain rates and quotas. The chosen rule also took the p99 of a storm of 2,000 from 484, 476, 450 and 442 ms to 461, 473, 440 and 438. The losers were not committed.

On 32 cores at 7eb3cec, the shelter's flood of 1,000 real processes had 25 `late_resume`, against 2,053 before the pauses. Bodies arrived at 9,178 kbit/s, against 11,388.

## Near senders, late mail and the roll

These are the calm coast of 1,000 again. "Near" is the shelter's own town.

### The 25 refusals

They were two near senders, from 12.7 to 18.9 s. Each had a stream that stood still for 8 to 11 s at the flood's onset, and then drained in 3 s. The record does not show where.
In the simulator, radios at the town's edge hold one packet each of 200 or more senders for as long, until prices turn them. Six seconds of that pass for a slow path.

| The first 35 s, in the simulator | Near senders' longest wait, s | Bystanders' p99, ms |
|---|---|---|
| Before, three seeds | 4.8 to 5.5 | 354 to 372 |
| Bodies with under two thirds of the mean hops stay in the ordinary lane | 2.8 | 401, and one waited 27 s at another shelter |
| **Those under half have their own lane, and their senders wait 16 s before they refuse**, three seeds | 2.4 to 3.4 | 359 to 382 |

Patience for every such sender raised shelter 9's late mail from 12,946 to 17,074, since far traps have local senders too. So it needs a round trip under 200 ms. And 20 neighbours
behind one bridge passed for near once some had gone a way round, so the mean must be over 3 hops. The simulator never had the refusals, so only real processes can confirm this.

| Real processes on 16 cores, one run each | Near refusals | Flood over 30 s late | Bystanders' p99, ms | Packets that the lab relayed late |
|---|---|---|---|---|
| Before | 964 | 20,064 | 413 | 6.3% |
| 903fcba | 449 | 9,061 | 345 | 4.3% |
| And a long pause must last 2 s | 511 | 11,395 | 388 | 4.1% |
| 87cee80, with the shelter and its fibre friends at nice -15 | 3,301 | 10,108 | 835 | 15.8% |
| 87cee80 | 11,220 | 36,286 | 1,567 | 13.1% |

**That confirms nothing.** With so few cores the shelter takes 1,000 to 1,400 messages a second, and near senders are paused all along. In the last two runs the lab itself fell over a second behind.
The machine had slowed: just after them, the third row's own binary delivered only 4,791 messages in the first 25 s, and 87cee80 2,646, with the lab's relay 25 ms late on average. It was not run again on 32.

### Accepted, and late

At shelter 4, senders had 30 letters or more before the pauses began. They judged those by the drain of the seconds before, and the first refusal then lengthened the pause to 1.5 s.

| Shelter 4, in the simulator | Over 30 s late, in a flood until 35 s | Until 120 s |
|---|---|---|
| Before | 7,000 | 12,096 |
| Offers are judged by the pause, and 1.5 s is only for later letters | 421 | 1,558 |
| Only: the pause yields, down to 0.45 s, to let letters leave in 26 s | 0 and 1 | |
| **Judged by a pause that has lasted 2 s, and it yields less as more is asked for** | 0 | 5, by under 2 s |

Yielding without that bound refused 523 near offers in the test of 350 senders. Judging by the pause of the moment refused near senders with 5 s of mail on real processes.

**The cost** is at shelter 11, whose own town needs 1,184 of its 2,000 messages a second. In 70 s its senders had 108 and 114 refusals before, and 211 after. The versions between had 50 to 270.
Those that were traced are at the town's edge, with the round trip of a far sender. The fifth power in place of the cube gave 66 and 143, and was not committed.
The way round of 89e28d9 was tried again. It cut shelter 9's late mail from 17,074 to 3,806, but shelter 11 had 273 refusals in 35 s. So the trap remains.

### The checker

It now tries the links into the destination's islands (f42c4df). That exempts shelter 4, whose 212,890 other `late_resume` are nearly all refusals. **It also exempts the 25 refusals above,**
so the tables here count near refusals themselves. The two cuts carry 34.9 and 31.4 Mbit/s, and are offered about 37. As at every cut, that counts mail which a narrower cut further back would stop.
Without that mail, each would just fit. The search can still miss a cut: a flood of shelter 11 that ends at 35 s has about 4,400 late messages on some seeds, which are exempt on others.

### The roll

The guess was right. In the traced case, the name's three anchors had all answered, and each answer was thrown away. An answer was spoilt by a queue on its way *back*, or by a price that the flow
had long left. The next call came after 2 s, and calls went to the nearest 16 landmarks only. Eight more letters from each flooder to its own town make the fault common.

| Two coasts, 25 s | Refusals within the town, each run | Bodies across, a second |
|---|---|---|
| Before | 1, 1, 7, 10, 13 | 292 to 295 |
| Only a full link spoils an answer; calls come sooner, to eight more landmarks than have answered | 0 in six | 255 to 273 |
| **Their gap doubles from 250 ms, and they go 4 nepers beyond the furthest answer** | 0 in four | 297 to 299 |

**The roll's change (052dd0c) was undone.** On a later commit, the town's flood in `internal/lab/flood` left 269 of 26,495 accepted messages undelivered at its end, on one simulator seed of six.
Without that change all six passed, and without the changes to links the same one failed. The cause was not traced, so it may lie elsewhere. The refusals within a flooding town are back.
