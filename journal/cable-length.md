# What a cable's length stands for

Figures are from the simulator or from the *model* of [lazy-adverts.md](lazy-adverts.md), one run each.

## The problem

A length stood for propagation and resends alone. A letter of 500 bytes takes 16 ms to go onto a radio of 250 kbit/s, twice its
propagation, so paths took slow links that they should have gone round. On links of 20 kbit/s that cost minutes.

## Options

| Model, storm of 2,000: bytes of airtime; ms a neper; power of the rate in the admittance | p50 | p95 | Adverts on ticks, millions |
|---|---|---|---|
| 0; 5; 0.5 | 85 | 168 | 1.37 |
| 500; 5; 0.5 | 80 | 154 | 1.84 |
| 800; 5; 0.5 | 80 | 152 | 1.96 |
| 500; 3; 0.5 | 78 | 148 | 2.30 |
| **500; 8; 0.5** | 83 | 159 | 1.53 |
| 500; 8; 1 | 83 | 161 | 1.67 |
| 500; 12; 1 | 86 | 169 | 1.44 |
| 800; 12; 0.5 | 85 | 164 | 1.40 |

Each hop costs about 2.5 nepers whatever its delay: one by design, and the rest because a node's other links load it. A gentler leak makes that
worth more time, so paths take too few hops. A steeper one makes every event more nepers, so more is told, and a price fades in fewer hops.

| Simulator, 1,500 nodes | Storm: p50, p99, control B/s | `thin`: p50, p99, control B/s |
|---|---|---|
| No airtime; 5 ms | 116, 345, 79 (a tighter token bucket) | 122, 857, 182 |
| 500 bytes; 5 ms | 108, 314, 101 | 114, 984, 256 |
| The same, counted as at 250 kbit/s or more | | 114, 884, 222 |
| **500 bytes; 8 ms** | 110, 319, 92 | 117, 954, 218 |

Airtime makes a thin bridge long, so failing over to it is a larger fall, which costs `thin` adverts and time. A cap spares some of that, but
then a link of 20 kbit/s looks as good as a radio, and the survey's late letters were on such links. So there is none.

The report's `stretch` compares propagation only, so it rises from 1.28 to 1.35 while letters get quicker.

## Wider fields

| Storm of 3,000: further nepers of reach | p99 | Fields a node | Widenings after the great cut |
|---|---|---|---|
| 0 | 382 | 270 | 1,916 |
| 2 | 365 | 313 | 1,130 |
| 3 | 351 | 355 | 827 |
| 4 | 346 | 407 | 615 |

With 3, `thin` went from 857 ms to 805, and a starved hurricane from 3,899 to 4,142.

## Splitting

At load 115 on 1,000 nodes, p99 was 235 ms with splitting, 238 with none, and 227 with admittance in proportion to rate, which also took control from 58 to 45 B/s.
That coast was not near its ceiling, so this does not show that splitting earns its keep. A leak that is gentler only where links are busy was not built.
