# The baseline

The baseline, tagged `baseline` where tags are kept, is 37ae2ed14c0d8d42d20a8617df3aadf230bdaa1b: the first commit that was seen to carry the 1,000-process storm on
three new seeds. The one tried before it, fa044db, passed seeds 101 and 102 and failed 103
([overload-of-processors.md](overload-of-processors.md)).

Real processes, `harborline.py --nodes 1000 --seconds 120`, on one machine of 32 cores that other work shared. Seed 103 is the one
that had failed, and the others are new. No run had a violation, and every accepted message was delivered.

| Seed | Accepted | Refused | `on_time` | p50 ms | p99 ms | Worst 10 s p99 ms | Slowest resume s | MiB | CPU ms/s |
|---|---|---|---|---|---|---|---|---|---|
| 103 | 9,978 | 0 | 0.9995 | 160 | 427 | 967 | 3.8 | 4.3 | 1.7 |
| 104 | 10,157 | 0 | 0.9997 | 157 | 427 | 689 | 3.2 | 4.3 | 1.8 |
| 105 | 10,043 | 0 | 0.9994 | 166 | 532 | 887 | 15.8 | 4.3 | 1.9 |
| 106 | 10,041 | 0 | 0.9996 | 164 | 622 | 1,358 | 3.5 | 4.3 | 1.9 |

## The benchmark

Run this in a checkout of each version, alternately, at least three times each, on an idle machine. Compare the p99 that it prints.

    CGO_ENABLED=0 go build -o bin/ ./cmd/...
    python3 ../shared/scenarios/harborline.py --nodes 1000 --seconds 120 --seed 104 --out storm
    bin/voltmesh-lab run storm --report report.json

## 8378142 against the baseline

Baseline 37ae2ed14c0d8d42d20a8617df3aadf230bdaa1b, current 83781420d9e624efc6ddd197925e7bdcd063cdad. The benchmark above, in the
order shown, with no warm-up. Real processes on an otherwise idle machine of 32 cores (AMD EPYC; virtual, on a shared host).

| Run | Version | p50 ms | p99 ms | On time (2 s) | Stretch | Control bytes/s | MiB | CPU ms/s | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 152 | 469 | 99.97% | 1.23 | 100 | 4.3 | 2.53 | pass |
| 2 | current | 150 | 580 | 99.99% | 1.22 | 121 | 4.2 | 2.46 | pass |
| 3 | baseline | 159 | 542 | 99.98% | 1.24 | 100 | 4.3 | 2.46 | pass |
| 4 | current | 149 | 501 | 99.95% | 1.22 | 119 | 4.2 | 2.26 | pass |
| 5 | baseline | 160 | 550 | 99.96% | 1.22 | 101 | 4.3 | 2.38 | pass |
| 6 | current | 149 | 493 | 99.97% | 1.23 | 118 | 4.2 | 2.23 | pass |

**No gain in p99 is shown:** the medians differ by less than the baseline's own range, and the worst run is the current version's.

| Figure | Baseline median | Current median | Baseline's range (max - min) | Difference larger than that range? |
|---|---|---|---|---|
| p99 ms | 542 | 501 | 81 | no |
| p50 ms | 159 | 149 | 8 | yes, narrowly: better |
| On time | 99.97% | 99.97% | 0.02 points | no |
| Stretch | 1.23 | 1.22 | 0.02 | no |
| Control bytes/s | 100 | 119 | 1 | yes: 19% worse |
| MiB | 4.3 | 4.2 | 0.0 | yes, but by one step of rounding |
| CPU ms/s | 2.46 | 2.26 | 0.15 | yes, narrowly: better, though the runs overlap |

This is three runs each of one seed, and each version ran under its own build of the lab. Every run warned that the lab's relay was
over 1 ms late, with 10.6% to 17.1% of the packets (4.6 to 8.9 ms on average, 455 ms at worst), so the latencies include the lab's delay.

## 879b11d against the baseline

The simulator, on `harborline.py --nodes 40000 --seconds 300`, alternately in the order shown, on an idle machine of 32 cores (AMD EPYC).

| Seed | Version | p50 ms | p99 ms | Worst 10 s | Resume s | Routing KiB | Control bytes/s | `settle_s` | Wall s | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 841 | baseline | 210 | 689 | 1,120 | 7.0 | 81.4 | 161 | 22.0 | 340 | 1 `late_resume` |
| 841 | current | 197 | 642 | 1,108 | 7.5 | 64.0 | 154 | 29.3 | 374 | none |
| 842 | baseline | 213 | 697 | 1,095 | 7.7 | 84.2 | 189 | 26.0 | 335 | none |
| 842 | current | 200 | 648 | 1,083 | 4.6 | 66.5 | 179 | 28.8 | 401 | none |
| 843 | baseline | 212 | 694 | 1,172 | 12.7 | 78.9 | 157 | 24.3 | 312 | 1 `late_resume` |
| 843 | current | 198 | 650 | 1,140 | 5.6 | 62.3 | 149 | 29.0 | 347 | none |

The p99 is 7% lower, and the ranges do not overlap. The simulator takes 12% longer, and the directory is 15% larger. Each version was judged by its own
checker, and `settle_s` has changed its meaning, so neither of those columns compares well.
