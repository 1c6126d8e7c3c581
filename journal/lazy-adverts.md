# Adverts that wait for a tick

Figures are from the simulator, one run each, with the public-key steps stubbed out. Those marked *model* are from a throwaway program
that ran the real `field.Table` over a scenario's links and faults, with landmarks only, and with probes in place of mail. It took 8 s
where the simulator took 160. The p99 of a small hurricane is noisy: the same build gave 387 and 483 ms across unrelated changes.

## The problem

40,000 real processes collapsed in a hurricane. Two thirds of the datagrams were batches of adverts and their acknowledgements, a batch
held 5.6 adverts, and counting dead landmarks down was 42% of the adverts.

## The floor

A datagram costs as much as a hundred adverts, and an idle link is pinged about every 3.6 s anyway. So news that goes once in 3.4 s, with
no acknowledgement of its own, costs no datagram. What cannot wait is a way that is lost or found. Its floor is one advert on each link of the
field for each death and each birth. In a dense graph the fields do not keep step, so a wave still takes about ten batches on each link.

## What was built, and what each part gains

| Change | Measured on | Before | After |
|---|---|---|---|
| The tick and the wave, together with an allowance of 6 | Hurricane of 2,000: adverts and their batches, millions | 16.0, 2.9 | 9.2, 1.7 |
| Quick batches go in lazy parcels too | Hurricane of 1,200: all datagrams, millions; p99 | 2.51; 496 | 2.23; 517 |
| An allowance of 4 in place of 16 | Model, hurricane of 2,000: quick batches, thousands; their adverts, millions | 1,184; 3.7 | 927; 2.7 |
| No request for an epoch before the withdrawal | The same: requests, thousands | 893 | 375 |
| A waiting packet's request skips the token bucket | The same: p99 of probes | 303 | 207 |
| A front is urgent only if a packet waits for it | The same: batches of the cold start, thousands | 1,464 | 617 |
| A far landmark's dead band grows to 2 nepers | Model, `thin` and storm: adverts on ticks, millions | 2.3, 1.3 | 1.3, 0.9 |
| No fine band in a large table | The same | 2.6, 1.4 | 2.3, 1.3 |

The last two moved no median, and no 95th percentile by more than 2 ms.

## Why a dead field took 20 s

The first version only withdrew when the last way up was withdrawn, and kept the allowance of 16. A town that was cut off still cost 25 batches on every
link of the coast. The nodes around the dead sink count down first, and their falls run outward ahead of the withdrawal. A node that has
turned outward no longer has the withdrawing friend above it, so the wave stops there, and the whole network counts down. The allowance
must be so small that the withdrawal starts before any fall has got far. Falls that leave a way up must wait for the tick, or they do the same.

## A fall that is too large for the allowance

When a town's better bridge fails, its fields fall by 5 to 15 nepers. They are then withdrawn, and come back with a new epoch: two waves.
That is the main cost that is left, and all these attempts on it failed. They are from the model.

| Design | Result |
|---|---|
| Count down, with an allowance of 16 or 24 | Fewer batches, but packets wander: on `thin`, 955 were given up against 119, and p99 was 2.1 s against 1.5. |
| A node whose way up falls presumes that its lower friends fall as much, and tells on the tick | Storm: 404,000 quick batches against 677,000. Hurricane: no fewer, and p99 336 against 214. Shifts that are out of step make circles. |
| A fall with a way up is credited to the allowance | Dead fields lingered for the whole run: 25 million quick adverts against 4. |
| Only the strongest way may bring an epoch, and a new epoch discards lower friends' levels | Within noise on `thin`, and 15% more batches in a hurricane. The withdrawal has gone everywhere before the epoch comes. |
| Large falls are told at once | 37% more batches in a hurricane. They run ahead of the wave. |
| False peaks wait for the tick too, until a packet meets them | p99 1,039 against 214, and nearly as many batches. |
| A withdrawal is quick only for its first 5 to 12 hops | From 20% fewer quick batches to 27% more, and on `thin` a p99 of 1.2 to 1.4 s against 1.0. |
| A node that loses one way up to a withdrawal skips its next ticks | 6 to 22% fewer adverts on ticks, and 7 to 16% more quick batches. |

What might work is to order nodes by epoch first, as Babel does, and to search for the other bridge with a query that dies after a few hops.

## The token bucket

| Gap and burst; model | `thin`: p99 | `thin`: quick batches | Hurricane: quick batches |
|---|---|---|---|
| 500 ms, 4; urgent fronts | 1,176 | 1,037 | 1,089 |
| 200 ms, 4; urgent fronts | 745 | 1,102 | 1,248 |
| **300 ms, 6** | 734 | 967 | 1,224 |
| 500 ms, 8 | 858 | 1,009 | 1,150 |

Those runs had 50 ms between urgent batches, where the product has 100. A tight bucket saves little in a repair, which has to happen anyway, and makes mail wait. It saves much
in an election, where each landmark's front would be a datagram on every link. With the gaps 16 times as long, as under lag, the model's hurricane took half the batches and no more adverts.

## Short of time

A hurricane of 1,200 on modelled cores, at 40 nodes a core and a strain of 10.

| Under lag | p99, ms | Refused | Batches, thousands | Cold start, s |
|---|---|---|---|---|
| The quick gap grows by 30 times the lag, and the urgent one by 10 | 7,438 | 26 | 734 | 43 |
| Both by 30, and urgent batches are lazy too | 4,910 | 20 | 682 | 55 |
| Both by 80 | 4,522 | 14 | 554 | 55 |
| Both by 60, the tick by 20 and the wait for echoes by 10 | 4,276 | 14 | 579 | 57 |
| **The same, with the usual wait for echoes** (this run also left rises for the tick) | 3,871 | 9 | 571 | 53 |

Most urgent batches were requests for epochs of dead landmarks. At a strain of 12, the code before the tick had 466 violations, and the first row none.
The cost is a slower cold start on such cores, and a dead field that lingers for up to 40 s.

## A heal on real machines

8,000 real processes on 200 cores, before the changes of the last section, were 82% busy for 20 s after a heal. These runs are of a free hurricane of 1,200.

| | Quick batches at the split; at the heal, thousands | All datagrams, millions | p99 | `thin`: p99, control B/s |
|---|---|---|---|---|
| Before | 227; 99 | 2.29 | 338 | 857, 209 |
| After ten batches, one a second | 88; 108 | 2.11 | 312 | |
| That, and a better way to a landmark waits for the tick | 93; 46 | 2.05 | 308 | **2,609**, 97 |

The cap ruins a repair on `thin`, which needs dozens of batches. In the model, sparing urgent batches left p99 at 1.5 s against 1.0. So the cap holds only for quick
batches, and only from 4 ms of lag. That form has not run on real machines.

## Wrong guesses

- Pausing a packet from its fourth slip raised the model's p99 on `thin` from 858 to 1,794 ms, since a packet's previews are what repairs its way. It now pauses from the eleventh.
- Moving the felt price only in notches of 1 or 3 nepers saved no adverts once there was a tick, and a notch of 2 left a hot link 16% used. Judging a thin link's use and queue in bytes saved 8%.
- Telling near landmarks, or all of a widening field, at once gained no time in a hurricane, and cost 5 to 25% more quick batches.

## Not built

Numbering fields on each link would save about 4 of an advert's 9 to 11 bytes, which is a sixth of the control bytes, for 14 KiB of tables and no processor time.
The table that a new link is told is about seven full datagrams, and was left as it is.

## The letter that took 34 s

In a storm of 4,000 (seed 2, simulator seed 4), a cut fibre had joined home-2298 to another town. It had three new anchors within 4 s. The three old ones still listed it, and a
landmark answered with the three listings nearest to itself, which were the old ones. The fields were right throughout. A look-up in doubt now gets a random three.
On a strip of 200 nodes, that takes the letter from 21 and 25 s to 17 and 13.
