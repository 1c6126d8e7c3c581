# One commit for all that waits

## The problem

[At 40,000 real processes](where-the-time-goes.md#the-third-run), nearly all late mainland letters had an end on a host whose commits took 0.5 to 11 s.
Each log's append cost two syncs, and a node has about ten logs. Once letters took a second, [their notes](waiting-letters.md) kept all ten busy, so a write queued behind twenty syncs.

## Options

These are simulated: 200 calm nodes for 200 s (`harborline.py`), one seed, with disks that make one sync at a time. Times are the median and p99, in seconds.

| Option | Syncs of 0.25 s | Syncs of 1 s | Syncs of 0.25 s that overlap freely |
|---|---|---|---|
| Before | 7.0; 16.0 | 94; never | |
| All waiting heads share a sync | 4.7; 8.2 | 51; 87 | 1.9; 2.7 |
| And friends' records share one, in a common file | 3.0; 4.7 | 17.6; 29.4 | 2.3; 3.6 |
| And the own log's records too | 2.8; 4.3 | 16.1; 27.6 | 2.7; 4.2 |
| **The third, and the next sync waits a moment** | 2.5; 3.7 | 12.7; 22.8 | |

- **The own log stays out of the common file,** so a busy commit has three syncs and not two. That costs 5 to 9%. It keeps unsealed texts out of one more file, and leaves erasing and the proofs of an own write as they were.
- **The moment's wait was not in the plan.** A log has one write in flight. Its next began just after the next sync had, and so waited for two commits. The store now lets the node hear of the ends first, for up to a quarter of a sync.
- **Holding notes back** on a slow disk gave a p99 of 6.3 s in the first column, in an earlier prototype. It lets new mail pass more older mail after a lost disk, and was not taken.
- **`syncfs`** would wait for every other program's writes, and `sync_file_range` with one flush [is unsound](bytes-written.md). Neither was built.

The first three rows and the last column came from a model in the simulator, with no store behind them. The store and the simulator now take their turns from the same `disk.Rounds`.

## The common file

A friend's append goes there only if another write is in flight, it is short, and its segment already has the length. So an idle disk works as before, and a full one owes no block.
The bytes wait in memory, where every read sees them, and go along with that log's next write of its own. After 256 KiB the rest go to their segments, and the file is removed. A start does that too.

My first design wrote them to the segment's page cache at once. That costs a read of the page, and races with direct writes. After a failed write-back it would also need a proof that the bytes are still there.

## Results

All changes together, with [the notes' ends](commits-that-ride.md), which were later taken back. Simulated as above, on three seeds:

| | Median, s | p99, s | Syncs a message | Violations |
|---|---|---|---|---|
| Syncs of 20 ms, before | 0.194 to 0.201 | 0.326 to 0.378 | 29.2 to 29.4 | 0 |
| Now | 0.192 to 0.199 | 0.324 to 0.379 | 29.1 to 29.2 | 0 |
| 0.25 s, before | 6.1 to 7.0 | 14.6 to 16.9 | 44.7 to 46.4 | 0, 1, 0 |
| Now | 2.3 to 2.4 | 3.5 to 3.6 | 33.9 to 34.8 | 0 |
| 1 s, before | 85 to 95 | Never | 15.9 to 16.2 | Over 4,200 each |
| Now | 12.7 to 12.8 | 22.6 to 23.1 | 12.7 to 12.8 | 0, 0, 1 |

With syncs of 4 s, 63 letters stayed pending past their deadlines, and now none does. All mail is still late there.

200 real processes shared one ext4 with no journal, on an emulated device that takes 1 ms for each write or flush, one at a time. They had calm traffic for 45 s, on three seeds.
The first two rows took turns, and the third came later, on a machine that others kept busy.

| | Median, s | p99, s | Late letters | The device's writes a message | Its KB | Commits |
|---|---|---|---|---|---|---|
| Before | 16.6, 17.0, 16.3 | 37.0, 37.7, 34.3 | 25, 17, 6 | 75 to 78 | 149 to 154 | 23.0 to 23.8 |
| Shared syncs | 4.5, 4.2, 4.5 | 8.9, 10.3, 7.7 | 0 | 51 to 55 | 124 to 130 | 26.8 to 27.8 |
| And the notes' ends | 4.4, 4.1, 4.1 | 7.7, 9.5, 7.7 | 0 | 48 to 50 | 117 to 123 | 22.1 to 22.2 |

The device saw only 3 to 5 flushes a message, as the kernel merges them. So a sync costs such a disk its two writes: the sector and the inode.
On a quick disk the same runs had a p99 of 316, 263 and 262 ms before, and 296, 323 and 251 now, with the same memory.

A hub with nine friends that each write once a second, under `strace`, three times each. These are for each of its commits, and the writes include the mark's, which is not synced:

| Delay of a sync | Syncs | Writes | Bytes | Time, ms |
|---|---|---|---|---|
| 1 ms, before | 2.03 to 2.05 | 3.1 | 1,563 to 1,582 | 5 to 7 |
| Now | 1.80 to 1.85 | 2.9 | 1,694 to 1,715 | 5 to 7 |
| 250 ms, before | 2.03 to 2.05 | 3.1 | 1,849 to 1,862 | 510 to 515 |
| Now | **0.28 to 0.29** | 2.0 | 1,924 to 2,001 | 575 to 583 |

## Costs

- **Where syncs overlap freely, a busy disk is slower,** since a write waits for the commit under way: by 13% under `strace`, whose delays do. It also writes up to 8% more bytes into its files.
- **That wait made keepers call their writes hung** from syncs of 3 s on. A write's 15 s now count from the end of the last one that began before it. With syncs of 3 s, that alone took the delivered letters from 331 to 1,853 of 3,363.
- A common file that hangs stops all friends' logs. The own log goes on once that sync has taken four times as long as the last, which the simulator leaves out. A friend's segment that hangs still stops no other.
- **The first version could lose copies** in a read error that passed. [A tester found that,](bugs/the-shared-file-and-failing-disks.md) and two faults more.
- The commits in a status and a report still count each log's write. A disk that keeps up makes more of them.
