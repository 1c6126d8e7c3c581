# What the fixes of 0.8 cost

Version 0.7 (bf5794b4) and e093bd00 took turns on a machine that ran nothing else, three times each. Only the floods have the later fixes.

## The main job

These are storms of 1,000 real processes for 60 s (seeds 81101 to 81103). No run had a violation.

| | bf5794b4 | e093bd00 |
|---|---|---|
| p99, ms | 426, 365, 429 | 427, 371, 428 |
| Processor time, ms a second | 2.87, 3.08, 2.89 | 2.97, 3.25, 2.89 |
| A process, MiB | 5.2 to 5.3 | 5.4 |

## Floods

These are `shapes.py flood` with 1,000 real processes for 60 s (seeds 81201 to 81203). No run had a violation. Neither version meets the target of a p99 under 1 s, which is not traced.

| | bf5794b4 | bde0a6ae |
|---|---|---|
| Delivered, of 4,573, 4,419 and 4,524 accepted | 4,288, 4,085, 4,194 | 4,286, 4,084, 4,195 |
| p99, ms | 1,991, 1,986, 3,979 | 1,991, 2,069, 3,983 |
| A process, MiB | 5.5 | 5.6 to 5.7 |

The host was busy in the second run of bde0a6ae and the third of bf5794b4.

## One node

| Benchmark | bf5794b4 | e093bd00 |
|---|---|---|
| `OneClient`, commits a message | 7.5 to 7.6 | 8.4 to 8.6 |
| `OneClient`, the node's µs a message | 2,142 to 2,315 | 2,360 to 2,660 |
| `Accept/held`, messages a second | 9,668 to 10,285 | 9,763, 6,424, 6,650 |
| `Accept/delivered` | 7,170 to 7,668 | 6,893 to 7,747 |
| `Accept`, in batches | 13,100 to 14,100 | 13,500 to 17,100 |

The further commit is [traced and gone](commits-that-ride.md#the-exports-lines). The two slow runs of `Accept/held` are not traced. Each bug's own cost is in [its entry](bugs/).
