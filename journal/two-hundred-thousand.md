# Simulating 200,000 nodes

## The problem

At 340f36c a storm of 10,000 nodes and 40 s took 265 kB of live heap a node, 5.5 GiB of memory and 16 core-minutes. Tables grow as the square root of the size,
so 200,000 nodes would have taken about 85 GiB live, even with small books, and twice that with the collector's headroom.

All figures are single runs of the simulator on a virtual machine with 32 EPYC cores, which other jobs kept full. Times that are compared were taken side by side. Runs of one program differed by up to 15%.

## Where the time went

An event took over 30 µs, and the profile's top lines were first reads of objects. Each event finds its node cold.

| Over 4 GiB, ns | Pages of 4 KiB | Of 2 MiB |
|---|---|---|
| A read that waits for the one before | 503 | 333 |
| 512 bytes, prefetched | 67 | 52 |

| Change | Gain |
|---|---|
| Huge pages | 51 to 47 core-seconds, on 1,000 nodes |
| Prefetch all that reflection can reach from a node | None: 52 to 56. The walk cost what it saved. |
| **Prefetch a list of types, and only the link that a control packet came by** | 47 to 41, with huge pages |
| The cold start asks one unsettled node, and not all | The survey was 4% of the time and 21% of the garbage, and now runs an eighth as often. |
| 10 multiplications on the curve for a link's first session, in place of 22 | X25519 takes 4.1 core-seconds in place of 7.1. The library derived a public key again at each step. |
| A batch of adverts reads its rows ahead; no pointer writes in `wire.Reader` or the prefetcher | Within the noise on 1,000 nodes. Write barriers were 11% of a profile of 200,000. |

With all but the pointer writes, a storm of 4,000 takes 253 core-seconds in place of 355. Each step left the reports of fixed seeds the same, but for the size of the routing state.
Not built: remembering signatures and shared secrets across nodes (about 3%), and shards that run ahead of each other.

## Where the memory went

| Change | Gain |
|---|---|
| Cells of 16 bits, with sags and wide levels in a plane that few nodes need; tables that grow by an eighth and no more | Routing state of 16.3 to 11.8 KiB, on 1,000 nodes |
| Phrases in chained buckets, and not in Go's map; ports with no spare half | Not measured apart |
| `GOGC=35` when memory is tight | Holes of 122 to 72 kB a node, for 16% more time in the first 12 s of 4,000 nodes |

**The holes were the surprise.** The first try had 76 GiB resident with 38 live, 8 s into its cold start, and was ended. Handshakes leave garbage among the nodes' lasting objects, and the tables that grow later are of other sizes.
A memory limit does not help, since the holes are made before it is near.

At 11 s of the cold start, a node had 57 kB of rows, 44 of cells, 9 of index, 13 of links, 11 of relay ports and 7 for its keepers, of about 250 kB in all.

## The storm

The reference coast of 200,000 nodes and 918,492 links, 40 s, seed 90417 for both the coast and the simulator, at 9faea82. That is a million messages a minute.
The program was built with a profile and with probes that only read. It had 24 threads, and a limit of 82 GiB that was raised to 88.

| | Measured | Target |
|---|---|---|
| Violations; refusals | none; none, of 665,710 offers | none |
| p50; p99 | 223; **1,075 ms** | p99 under 1,000 |
| The largest book, of 805 | 3.42 MB | 4 |
| Most resident memory | 88 GiB, which is its limit | 110 |
| Live heap at time 0; at the end | 55; 72 GiB | |
| Time | 11.7 core-hours in 70 minutes, nearly half for the cold start of 75.5 s | |
| Fields a node, mean and most | 2,495 in 159 KiB; 6,503 | |
| Packets a message | 629, half of them adverts | |
| Hops, mean and most | 9.9; 99 | |

**The miss is the great cut,** at 10 s. Of about 8,900 letters between running nodes that took over 1 s, 6,400 were offered from 9 to 16 s. The rest of the run has a p99 of 907 ms.
A third of the slow ones went 30 hops or more, so they wandered while fields were under repair.

| Offered from, s | 0 | 8 | 10 | 12 | 14 | 16 | 20 | 28 | 38 |
|---|---|---|---|---|---|---|---|---|---|
| p99 over 2 s, ms | 826 | 1,853 | 3,847 | 1,816 | 1,259 | 1,122 | 960 | 922 | 834 |

A storm has one such cut whatever its length. So by arithmetic one of over about 65 s would pass, but none was run. The calm leaves little room: 826 ms is 2.7 times the floor for one crossing, and 79% of the letters were first letters.

Not traced: the slowest letters took 19 to 24 s, though they were offered within 3 s after the cut, and three packets reached the limit of 512 hops, which in a small network was [a circle of tethers](bugs/a-circle-of-tethers.md). By estimate `--breakdown` would have needed over 10 GiB more.

## What else grows

No count or table of the node is near its limit at this size. Every node but the landmarks had settled by 14 s, and the rest of the cold start went on books. An alert still has at most 50,000 names.
[groups.md](groups.md) has a million nodes on paper. Their simulation would take about 500 GiB.

The judge takes under two core-minutes with the floor. A search for the narrowest cut took seconds for each late letter. It now finds all paths of one length together, in about 0.1 s.
`widestPath` may still take some minutes in a run with 200 late letters.

## One lab

The coast, the survey, the search and the audit each had their own dice, and copies of shapes and wiring. Those are now `internal/lab/draw`, and 1,568 scenarios were the same before and after.
The four stay four, since they draw different things, and one generator would change every pinned seed. The audit also keeps its own record. It holds HTTP calls and listings that a history lacks, and one format would make both judges trust the same reader.
