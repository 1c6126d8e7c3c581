# How far a change travels

Figures are from the simulator, one run each. All but those of e73af8b at 4,000 nodes had the public-key steps stubbed out.
Designs were tried at 1,500 nodes on seed 1, with the old directory. There `thin` is near a threshold, so small differences mean little.

## The problem

On `thin`, a run sent 26 million adverts, and 4 million with no prices at all. Nine in ten were for landmarks, and falls outnumbered rises
two to one, because a fall is counted down in small steps by nodes that prop each other up. Two thirds of the control bytes were the headers and
acknowledgements of batches, and not adverts.

## What was tried

| Design, on `thin` unless said | p99, ms | Late | Control, B/s | Adverts, millions |
|---|---|---|---|---|
| Before, on three builds | 1,698 to 4,507 | 0 to 2 | 427 to 528 | 25 to 32 |
| No prices | never | 668 | 110 | 5 |
| Prices that wait for 3 s of use | 21,305 | 69 | 753 | 42 |
| A band of 2 nepers for far landmarks, of which each hop keeps 1 (with the next row, and coarser prices) | 22,646 | 89 | 442 | 16 |
| Silence toward friends for whom a level cannot count; `storm`, which had 423, 0, 87 and 3.6 | 417 | 0 | 95 | 3.2 |
| Sag on every field, which does not fade | 1,675 | 0 | 415 | 22 |
| Every cable makes up sag with all but one neper | 9,118 | 20 | 458 | 17 |
| Only cables that lead away from the sink do | 4,914 | 3 | 629 | 24 |
| **Those make up half as much** | 1,432 | 0 | 414 | 18 |
| That, with 300 bytes of airtime in a cable and admittance in proportion to rate | 15,639 | 24 | 615 | 35 |

The band and the silence are in 5349fb0, and were removed in 41b5382. That build also let packets circle to the hop limit. The others were settings, and were not committed.

Whatever absorbs a fall flattens the field behind it. Flat fields have false peaks, which are told at once and in tiny steps: so there are fewer adverts
but more packets, and longer paths. And a price that fades quickly cannot reach a town's other bridge.

**Wrong guess:** with free look-ups the full fade looked best (p99 1,112, 190 B/s, 7 million adverts), and no prices better still (1,014, 114, 4.5). Both lose once
a bridge is really full. Two more: a node whose only higher friend was across its own priced link did not count as a false peak, and never left that link; and
telling a sag also told what the dead band had hidden, which then crossed the whole coast.

Airtime and admittance took 5 to 9 ms off the median on four shapes of five, and added 9 on `social`. They moved no p99 by much except for the worse, on `thin` and `hurricane`, so they were left.
Longer waits for news that changes no choice saved 7 to 13% of the control bytes, and added 4 to 6% to the p99 of `front` and `hurricane`. An allowance of 10 nepers saved a further 11% of
the adverts of `hurricane`, at a p99 of 2,199 against 1,769. Both were left.

## The result

*Before* has the new mail and directory, which bring most of the gain in p99. *After* adds the fade, the adverts' share, the end of circles and
[thin-links.md](thin-links.md). Each cell is p99 in ms, late messages, control bytes a link and second, and millions of adverts.

| Scenario | e73af8b | Before | After |
|---|---|---|---|
| `thin`, 4,000, seed 1 | 37,473; 1,201; 1,173; 502 | 1,753; 115; 659; 221 | 1,394; **29**; **517**; 135 |
| `social` | 965; 0; 99; 15 | 530; 0; 111; 15 | 535; 0; 112; 15 |
| `front` | 744; 0; 353; 89 | 571; 0; 336; 84 | 571; 0; 332; 83 |
| `slow` | 831; 0; 206; 35 | 364; 0; 224; 37 | 367; 0; 205; 33 |
| `storm` | 452; 0; 73; 17 | 325; 0; 77; 17 | 324; 0; 76; 17 |
| `hurricane` | 615; 0; 128; 39 | 348; 0; 127; 38 | 352; 0; 130; 39 |
| `thin`, 1,500, seed 9173, never run before | 2,087; 0; 516; 31 | 975; 0; 322; 20 | 912; 0; 281; 13 |
| `hurricane`, likewise | 805; 0; 140; 5.7 | 370; 0; 139; 5.7 | 404; 0; 144; 5.8 |

No packet reached the hop limit in any of these. With news that never ends, mail had 12% of a link of 128 kbit/s, and now has over 70%.

## What is left

`thin` misses 150 B/s by far. Its late messages had other causes: see [a-town-with-no-landmark.md](bugs/a-town-with-no-landmark.md). A price on the way out of a town moves every landmark's field in that town, and no fade can spare that. Worth
trying: a price for only the few fields that fill the link; one offset for fields that moved together; and acknowledgements that ride on the friend's own batch.
Changes that no price caused, such as a cut or a dead landmark, travel as far as they did.
