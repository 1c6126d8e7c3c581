# The baseline

The tag `baseline` is 37ae2ed14c0d8d42d20a8617df3aadf230bdaa1b: the first commit that was seen to carry the 1,000-process storm on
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
