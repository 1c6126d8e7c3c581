# No second level of landmarks

**Problem.** [On paper](groups.md#a-million-nodes-on-paper), healing a cut looked like the obstacle to a million nodes. The manual planned a second level: about 100 landmarks that everyone hears, and the rest heard in their regions.

**Choice: build none.** Both halves of that plan were wrong.

## A heal

Simulated at 0c78beb7, with about 1,500 global fields among 2,000 nodes, on two seeds. A heal took 19 and 24 kB a link, against 1.3 and 2.0 with the usual count. That is 2.5 times the floor of one advert a field.
Its p99 rose from 0.40 and 0.51 s to 0.77 and 1.24. Paths were short, and no mail followed the added fields, so this shows only that the adverts fit.

## Two levels

These come from graphs solved at rest, without prices. That counts 13% fewer fields than the simulator.

| Nodes | Global; all landmarks | Fields | Adverts a link to heal | Stretch | Busiest link |
|---|---|---|---|---|---|
| 40,000 | 300; 300 | 1,138 | 162 | 1.16 | 15% |
| 40,000 | 100; 2,000 | 394 | 55 | 1.23 | 18% |
| 200,000 | 670; 670 | 2,264 | 391 | 1.18 | 32% |
| 200,000 | 200; 6,300 | 643 | 113 | 1.27 | 30% |
| 1,000,000 | 1,500; 1,500 | 4,827 | 947 | 1.21 | 36% |
| 1,000,000 | 100; 10,000 | 1,227 | 129 | 1.35 | **148%** |
| 1,000,000 | 350; 18,700 | 1,036 | 197 | 1.30 | 82% |

The planned 100 overload links, and about 350 would do. At 40,000 nodes, two levels save 50 KiB and lengthen far paths' p99 by 11%. Making today's landmarks regional, without adding more, saves at most 24% of the fields.

By reasoning, 18,700 pages would about double a book of 9 MB. The change would take two releases, since today's relays reject a small field as an anchor.
