# The store and the daemon

All figures are from real processes unless they say otherwise, on a 32-core virtual machine that other runs shared.
Its load average went from 20 to over 500. [docs/node-speed.md](../docs/measurements.md#one-node) has the commands.

## A commit whose last sync fails

bbolt writes the data pages, syncs, writes a meta page and syncs again. If only that last sync fails, the batch can be
read and may be on the disk. The store used to hide it in memory and undo it with the next commit. A process that died
before then came back with a message that it had refused with 507.

Reading bbolt's `tx.go` showed a second hole. After a failed commit it rebuilds its free list from the meta page that
it can read, which is the unsynced one. The next commit may then overwrite pages that the disk's meta page leads to.

| Option | Verdict |
|---|---|
| Undo the batch before answering | The undo can fail on the same disk, so an "unknown" answer is needed anyway. The second hole stays. |
| Put the old meta page back, and reopen bbolt | The same, and readers would have to be held off. |
| Treat it as a crash | Chosen. The node halts before the core hears of the failure, calls under way get `result_unknown`, and it starts again after a second. |

Opening now writes both meta pages afresh before it syncs, because Linux marks a page clean after a failed write-back.
No commit is made until that has worked. With `strace -e inject=fdatasync:error=EIO:when=2` on a running node, the
send got `result_unknown`, its repeat with the same key was accepted, and the inbox held it once.

bbolt syncs a new file and each growth of it, but no directory. We synced `data/` after the rename, and its parent only
in the call that made it, so a crash between `mkdir` and that sync was never made good. Both are now synced at each
start. This comes from reading the source: no test cuts the power. A read-only disk is tested with a failing `open`.

## Accepting messages

The first guess was that syncs were the limit. The benchmark showed 1.6 messages a commit with 256 clients waiting. On
one thread, the commit's goroutine runs next and keeps the thread through a quick sync, so nothing gathered behind it.

| Step, with delivery to two friends | Messages a second | Node's µs each |
|---|---|---|
| At first | 1,326 | 544 |
| A call leaves `Advance` to the alarm, so all that are ready share a commit (19 each) | 3,298 to 4,013 | 215 to 223 |
| A busy node gets 16 MiB of garbage (collection was 23% of the profile) | 4,144 to 5,109 | 153 to 172 |
| Tried: the end of a commit waits for the alarm too. No gain, and not kept. | 4,093; 4,182 | 169; 156 |
| The reads of one event share a transaction, and a commit looks each key up once less | 6,138 | 132 |

The first build and the last, alternately, on one core:

| | First | Last |
|---|---|---|
| Accepted only | 3,700; 5,026; 4,908 | 243; 9,630; 11,173 |
| Delivered too | 1,150; 1,442; 1,623 | 2,480; 6,888; 7,424 |
| Packets of 900 bytes relayed | 90,412; 120,415; 125,062 | 123,422; 125,387; 113,726 |

The 243 fell in minutes when another run took the load average into the hundreds, and small lab runs of both builds
had a p99 of over 3 s. That is the likely cause, but it was not proved. It is not the timer slack: with 20 ms added to
every sync, and the machine still overloaded, builds with and without it accepted 350 and 357 a second.

An earlier series, before the timer slack below, gave 3,627; 4,464; 4,472 against 7,356; 11,036; 6,489 accepted, and
1,165; 916; 1,387 against 5,302; 7,230; 5,072 delivered. Relaying needed no work. Its worst runs, 49,291 for the first
build and 60,615 for the later one, had about half of their core.

## bbolt's options

`go test ./internal/store -bench Commit -benchtime 200x -cpu 1`, in µs a commit, three runs each in turn. Scattered keys
are what a keeper writes.

| Option | 1 ordered | 100 ordered | 100 scattered | File, MiB: ordered, scattered |
|---|---|---|---|---|
| Ours: free list in an array and not written, 4 KiB pages, growth by 256 KiB | 623, 478, 279 | 1129, 921, 621 | 4435, 5400, 3816 | 132, 97 |
| Free list in a map | 413, 617, 429 | 1202, 1097, 848 | 5391, 4458, 3852 | 132, 97 |
| Free list written | 710, 621, 683 | 1109, 931, 1029 | 4989, 4434, 3764 | 132, 97 |
| Pages filled to 90% | 587, 735, 420 | 945, 1113, 621 | 5014, 4535, 3845 | 79, 126 |
| 16 KiB pages | 382, 646, 501 | 935, 918, 852 | 4211, 4415, 3528 | 131, 107 |
| Growth by 16 MiB | 463, 333, 352 | 729, 745, 698 | 3808, 3742, 3237 | 148, 97 |

None was taken. Only the large growth is perhaps outside the noise, and it is a lot to ask of a router's flash.
Fuller pages shrink a node's own records and swell those that it keeps. A log in front of bbolt would halve the syncs.
It was not built: commits are only a sixth of a quiet node's time, and two files can be copied out of step.

## A quiet node: 1 ms a second is missed

In calm weather the profile had no single cause: about 30% for packets and timers, 17% for commits, 15% for the
runtime's monitor thread and hand-overs between threads, 9% for HTTP and 6% for collection. Most of the rest is going
to sleep and waking. A C program that only wakes for a datagram and answers it takes 22 µs on this machine.

| Option | `cpu_ms_per_node_s` |
|---|---|
| 1 ms of timer slack, so that the monitor thread mostly sleeps through a sync. Kept. | Calm, 60 nodes: 1.20, 1.19 to 1.02, 1.04. Storm, 100 nodes: 1.79, 1.88 to 1.60, 1.69. |
| 4 ms of slack | 1.02, 1.01: no more gain. |
| `GOGC=75` in place of 50 | 1.01 to 0.99: not worth a MiB. |
| The first build against the last, side by side in a storm, on an overloaded machine | 2.0, 2.6, 2.0 against 1.8, 2.4, 1.9. |

What is left is the number of packets. In a simulated storm of 1,000 nodes, each sent 19.5 a second: 6.7 of adverts, 3.3
for mail and the directory, 0.8 pings and 8.7 acknowledgements. Of the advert packets, 3.9 held a single advert. Three of
the 60 landmark fields started a third of all batches, in bursts after links were cut and again after they came back.

Holding adverts back does little. A gap of 100 ms between batches gave 20.2 packets a second. Waits of 600 ms and 3 s
for the less urgent ones gave 19.2. Delaying urgent ones by 150 ms as well gave 17.6, and raised p99 from 428 to 478 ms.
The gain must come from making those few fields speak less.

## The command, HTTP and the Go client

Sending is no slower with 100,000 stored messages. The widest gap was reading large bodies with the command, at four
times the cost of HTTP: it looked up every character's class, and wrote each message by itself. In µs a message:

| | Before | After |
|---|---|---|
| 64 KiB | 2,599; 2,205; 1,903 | 1,381; 1,434; 1,499 |
| 1 KiB | 83; 88; 68 | 49; 50; 52 |

The Go client takes about 900 µs of that. The node now writes a page in parts and no longer holds 5 MiB of JSON, but is
hardly faster for it (565, 548, 576 against 520, 457, 543 µs): base64 is over 40% of its time.
