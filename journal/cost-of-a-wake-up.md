# Why a packet costs three times its floor

A real hurricane takes about 3.2 ms of processor a node-second, and the aim was half. A bare program wakes, reads and answers in 40 to 46 µs, while each further packet costs a node about 115.
The guess was that stray system calls and hand-offs made up the difference. **It was wrong, and the aim is missed.**
All figures are from real processes on a shared AMD EPYC virtual machine, whose ext4 has no journal. It has no hardware counters.

## Counts

`perf stat` on 20 nodes, for 20 s of a hurricane of 200:

| A node and second | |
|---|---|
| Reads and sends of datagrams | 14; 17 |
| Polls, of which half do not wait | 36 |
| Readings of the clock; alarms set | 43; 12 |
| Commits; their opens; `fcntl` | 1.3; 4; 16 |
| Sleeps of the runtime's monitor; `futex` | 4.5; 5.1 |
| Context switches; all system calls | 36; 170 |

A packet causes no hand-off, no `futex` and no wake-up of the monitor. Those come with commits and calls to the API.

## Time

| Share of `perf record`'s samples, % | Hurricane | Calm |
|---|---|---|
| User code | 57 | 57 |
| The poller and the scheduler, with the kernel's part | 18 | 12 |
| Sending | 9 | 9 |
| The store's writes | 15 | 24 |
| Mail's advance | 7 | 11 |
| HTTP | 6 | 9 |
| Allocation, wherever it is | 5 | 6 |
| The monitor | 2 | 2 |

No function of the node takes 1% by itself. Yet `obeyNotices`, which reads a few fields and returns, takes 0.6%, or nearly a microsecond a call.
So the likely cost is cold memory: hundreds of other processes have run since this one last did, and each object and page of code that it touches is a miss. The floor's program touches almost none.
That leaves only fewer wake-ups, and fewer than a letter's 12 commits.

## What was tried

Two calm networks of 100 ran at once on the same four cores, one with each build, and again in the other order. They take about 1.9 ms a node-second.

| Change | Less time, % | |
|---|---|---|
| Files are opened without the five calls by which `os.OpenFile` tries the poller, and one writer keeps its stack | 4.9; -1.1 | Kept. That is within noise, but the profile had each at 1%. |
| The program's code and constants on huge pages (`MADV_COLLAPSE`) | 2.9; 3.3 | Not kept. It took 1.7 MB more of resident memory, and routers have no such pages. |
| The heap too, in one hurricane | none | 2 MiB more for each node |
| The monitor sleeps for 30 ms, which bounds what it costs | 3.4; 2.8 | Not kept. A slow sync would hold up packets for as long. |
| `GOGC=400`, one run | 2.1 | Not kept |

Ruled out on paper:

- Keeping the store's files open would spare about 3%. But a file that is removed, or a disk that is unmounted, would go unseen or be refused.
- Raw calls for a commit would not wake the monitor. A disk that hangs would then stop the whole node.
- Reading the clock without a system call would spare 1%, and need a second clock to notice a suspend.
- A socket for bare answers that wakes nobody would leave the resend's alarm to ring in their place.

## Together with [rides](rides.md)

A hurricane of 1,280 on 32 cores that ran nothing else (`harborline.py --seconds 60 --seed 7701`), in alternate runs. None had a violation.

| | ms a node-second | Packets, millions | p99, ms | That of the blackout's 10 s |
|---|---|---|---|---|
| 17d3b70 without 6fa799a | 3.09, 3.65, 3.46 | 1.63, 1.58, 1.58 | 407, 492, 500 | 877, 1,145, 1,609 |
| fd9a32b | 2.96, 3.38, 3.05 | 1.39, 1.44, 1.47 | 474, 519, 419 | 2,130, 2,166, 592 |
| Later: 340f36c | 3.23, 4.86, 3.84 | 1.61, 1.51, 1.56 | 460, 1,377, 671 | 747, 2,756, 1,788 |
| 4847c05, with much other work | 3.05, 5.03, 3.93 | 1.42, 1.38, 1.43 | 516, 1,869, 826 | 2,400, 2,261, 946 |

The host was overloaded in the last two pairs of the later runs: the lab's relay was late with 14 to 35% of the packets. The other four pairs gain 4 to 12%.

**Open:** in three of those four the blackout's 10 s was slower, and p99 with it. One letter took 15.9 s. That window varies more than threefold between runs of one build, and its slowest letters share a few ends, such as home-51.
The simulator shows no loss on the same blackout: over four shifts of its time, the worst 10 s was 859 ms before and 875 after. Those letters were not traced.
