# Trade-offs

Both sides of seven choices, built and run. All figures are from the simulator, with one change at a time on commit ce3b929.

| Choice | Result |
|---|---|
| Strong or gentle leak | Strong wins. |
| 1, 2 or 3 anchors | Three. One breaks a promise, and shows a fault that three only hide. |
| Prices early, late or never | Late is in use. **Early has the better tail,** for more control traffic. Never is worst. |
| Hedged or single sends | Single, because hedging hurts under load. |
| Waiting for keepers | It costs 35 to 55 ms at the median, and stays. |
| Polishing | No difference in any figure here. |
| Rotor or strongest link | The rotor is in use. **The strongest link is slightly ahead,** on stretch alone. |

## Method

    harborline.py --nodes 3000 --seconds 120 --seed 71 --out storm
    harborline.py --nodes 3000 --seconds 40 --load 15 --weather churn --seed 71 --out load
    voltmesh-lab sim storm --report storm.json

Each cell gives seed 71 and then seed 72, one run each. The design in use is in bold. Control is for each link, overhead for each
message, and fields are a node's mean. No run had a violation unless the text says so.

The storm's worst 10 s rests on about 25 messages, and is noisy: changes that should hardly touch it moved it between 774 and
2,301 ms. Differences of 10 ms in p99, or 0.01 in stretch, are noise too.

The trials were put on main afterwards, on top of a few later changes to mail, so they may not repeat these figures exactly.

| Trial | Added | Removed |
|---|---|---|
| Gentle leak | c70696d | 64a7c76 |
| 1 anchor | 703ccb9 | 49274c7 |
| 2 anchors | d4b11fc | 3392a20 |
| Prices from 0.3 | e3419a0 | 1447fb5 |
| No prices | 4d5f7ab | 86f27d8 |
| Two homes at once | 12d7059 | 25dc6c3 |
| Resend at 400 ms | 517f243 | 9741c47 |
| No wait for keepers | d12ad0e | 634fd46 |
| No polishing | 3f8ab03 | b5dd6de |
| Strongest link | 3d089a4 | cd9871d |

## Strong or gentle leak

The gentle circuit has every length times 0.4. So has all that is measured in nepers: the dead band, the floor, the allowance, the
margins of reach, prices and the resistance of queues.

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **strong leak** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, gentle leak | 188 / 184 | 557 / 495 | 1,457 / 1,277 | 1.338 / 1.350 | 0.10 / 0.08 | 176 / 171 | 11,960 / 11,822 | 301 / 294 |
| Load, **strong leak** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, gentle leak | 166 / 164 | 468 / 449 | 509 / 651 | 1.348 / 1.346 | 0.69 / 0.69 | 20 / 15 | 10,050 / 10,049 | 244 / 246 |

The gentle leak does split more: the strongest link has 88% of the current in place of 92%. But the busiest link is no cooler, stretch
rises by 0.05 to 0.09, nodes hold 8% more fields, and settling takes 20 s in place of 15.

## Anchors

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **3 anchors** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, 2 anchors | 191 / 186 | 541 / 495 | 1,484 / 1,091 | 1.302 / 1.294 | 0.08 / 0.09 | 141 / 134 | 11,641 / 11,514 | 214 / 210 |
| Storm, 1 anchor | 196 / 190 | 1,430 / 1,034 | 6,779 / 6,525 | 1.334 / 1.342 | 0.05 / 0.09 | 88 / 114 | 11,846 / 11,484 | 153 / 152 |
| Load, **3 anchors** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, 2 anchors | 165 / 164 | 459 / 440 | 494 / 630 | 1.312 / 1.307 | 0.64 / 0.70 | 14 / 29 | 9,765 / 9,783 | 180 / 183 |
| Load, 1 anchor | 167 / 166 | 461 / 425 | 498 / 468 | 1.337 / 1.374 | 0.27 / 0.28 | 27 / 17 | 9,466 / 9,488 | 142 / 143 |

Two anchors save a quarter of the fields and a tenth of the storm's control traffic. They cost 0.02 to 0.03 of stretch in the storm, and
the longest resume grows from 4.2 s to 5.7. State is well within its target and stretch is not, so three stay.

One anchor had 34 and 28 `late_resume` violations in the storms, and 17 and 19 under load. Its low busiest link is no gain: mail that
never arrived made the runs longer, and that figure is a mean over the run.

**A node can fail to notice that its field no longer reaches an anchor.** Replaying the load scenario's faults with one anchor and no
traffic, two nodes said that they were settled while their anchor had no voltage in their field. One was so from the start and one
from the first 29 s, and both still were at 80 s. The likely cause is that a node confirms again only when its own voltage in the
anchor's field moves, or after 15 minutes or more. With three anchors, five looks during a storm found no settled node that had lost
all of them, and no node that had only one. But the product does take a single anchor where the second is far away.

## Prices

A link's price starts to rise at 0.3 of its rate, at 0.6, or never. A queue still weakens its own link's current in all three.

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **prices from 0.6** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, prices from 0.3 | 185 / 182 | 518 / 475 | 824 / 1,223 | 1.272 / 1.275 | 0.08 / 0.07 | 163 / 153 | 11,900 / 11,772 | 280 / 273 |
| Storm, no prices | 186 / 182 | 528 / 478 | 1,172 / 1,235 | 1.265 / 1.270 | 0.13 / 0.10 | 158 / 150 | 11,967 / 11,791 | 280 / 275 |
| Load, **prices from 0.6** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, prices from 0.3 | 164 / 162 | 456 / 422 | 493 / 467 | 1.279 / 1.286 | 0.59 / 0.56 | 128 / 64 | 10,088 / 10,077 | 225 / 228 |
| Load, no prices | 164 / 162 | 488 / 516 | 563 / 1,528 | 1.275 / 1.280 | 0.89 / 0.95 | 16 / 15 | 10,074 / 10,105 | 226 / 227 |

The storm's traffic is too light for prices to matter. Under load they do: with none, the busiest link is at 0.9 and the tail grows.
Early prices were better than late ones in p99, worst 10 s and busiest link on both seeds. They take control traffic to 128 and 64
bytes a second, where the target in churn is 60 at ordinary load. A value between the two was not tried.

At `--load 30` (seed 71 only), more is offered than some cut can carry, and every design fails. Most of these violations are refusals.

| | Refused | `late_resume` | On time | Control, B/s |
|---|---|---|---|---|
| As it is | 4,537 | 4,686 | 0.950 | 279 |
| Prices from 0.3 | 4,370 | 4,533 | 0.949 | 361 |
| No prices | 6,531 | 7,755 | 0.950 | 52 |
| Strongest link | 4,560 | 4,697 | 0.952 | 308 |

## Hedged or single sends

One trial asks the two nearest homes at once. The other sends a body again after 400 ms, in place of 800 ms on a new path and at
least 500 ms on a known one.

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **single** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, two homes at once | 185 / 181 | 493 / 453 | 791 / 1,377 | 1.274 / 1.269 | 0.10 / 0.11 | 158 / 149 | 14,094 / 13,981 | 280 / 273 |
| Storm, resend at 400 ms | 186 / 182 | 527 / 481 | 1,439 / 845 | 1.273 / 1.273 | 0.09 / 0.10 | 163 / 151 | 12,317 / 12,023 | 280 / 273 |
| Load, **single** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, two homes at once | 164 / 162 | 500 / 451 | 770 / 1,263 | 1.274 / 1.284 | 0.71 / 0.72 | 104 / 66 | 11,413 / 11,403 | 225 / 227 |
| Load, resend at 400 ms | 163 / 162 | 474 / 493 | 560 / 1,533 | 1.275 / 1.279 | 0.65 / 0.70 | 37 / 67 | 10,333 / 10,283 | 227 / 228 |

Asking two homes takes about 30 ms off the storm's p99, for 18% more overhead. Under load that overhead makes every tail figure
worse. The early resend gains nothing that can be told from noise in the storm, and also hurts under load.

## Waiting for keepers

This is only a measurement. Copies still go to the keepers, but acceptance, reads and receipts wait for the node's own disk alone,
so a lost disk could lose confirmed mail. These scenarios lose no disk.

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **waiting** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, no wait for keepers | 150 / 147 | 471 / 457 | 774 / 2,301 | 1.274 / 1.264 | 0.07 / 0.09 | 158 / 155 | 11,751 / 11,743 | 279 / 275 |
| Load, **waiting** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, no wait for keepers | 109 / 108 | 429 / 415 | 467 / 754 | 1.277 / 1.284 | 0.64 / 0.67 | 20 / 39 | 9,831 / 9,835 | 225 / 226 |

The wait costs 35 ms at the median in the storm and 55 ms under load, and 30 to 50 ms at p99. Under load more senders already know
their destination, so presumably less of the wait hides behind a look-up.

## Polishing new fields

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **polishing** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, no polishing | 186 / 181 | 536 / 478 | 1,356 / 1,555 | 1.265 / 1.267 | 0.08 / 0.09 | 158 / 150 | 11,886 / 11,782 | 280 / 274 |
| Load, **polishing** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, no polishing | 163 / 161 | 461 / 439 | 501 / 673 | 1.276 / 1.278 | 0.69 / 0.69 | 20 / 37 | 10,063 / 10,078 | 227 / 229 |

Polishing neither helps nor costs anything that these runs can see. In a storm of 10,000 nodes, p99 was 578 ms with it and 577
without, and stretch 1.216 and 1.220. Its case is accuracy against the direct solve: see [voltages.md](voltages.md).

## Rotor or strongest link

The trial gives each body to the link with the most current, after queues have weakened theirs.

| | p50, ms | p99, ms | Worst 10 s p99 | Stretch | Busiest link | Control, B/s | Overhead, B | Fields |
|---|---|---|---|---|---|---|---|---|
| Storm, **rotor** | 186 / 182 | 519 / 489 | 894 / 1,225 | 1.278 / 1.262 | 0.08 / 0.09 | 159 / 152 | 11,879 / 11,823 | 280 / 274 |
| Storm, strongest link | 184 / 180 | 525 / 477 | 1,797 / 1,273 | 1.253 / 1.246 | 0.08 / 0.09 | 159 / 150 | 11,918 / 11,746 | 279 / 273 |
| Load, **rotor** | 164 / 162 | 462 / 444 | 499 / 724 | 1.282 / 1.295 | 0.65 / 0.68 | 17 / 43 | 10,074 / 10,077 | 225 / 227 |
| Load, strongest link | 162 / 159 | 463 / 443 | 509 / 740 | 1.237 / 1.260 | 0.65 / 0.70 | 23 / 47 | 10,050 / 10,045 | 226 / 228 |

The strongest link has 0.02 to 0.05 less stretch, and the same p99 and busiest link. At `--load 30` it refused as many. In a storm of
10,000 nodes, stretch fell from 1.216 to 1.204 and p99 stayed at 577 ms. Its worst 10 s was higher in all five pairs of runs, though
by under 6% in four. So on this coast the rotor buys next to nothing, as [rivals.md](rivals.md) also found. A graph with many equal
paths, where it should do best, was not run.
