# The store of logs

All figures are from real processes, on a 32-core virtual machine that other runs shared. None is from flash.

## The problem

The first store was one bbolt file of keys and values. A short message wrote 70 to 110 KB at each node that stored it,
and the file never shrank. The new mail design needs only logs: append, drop the front, erase. A node has about 5 MiB
and 13 logs, may hold 200 MB in one of them, and must get its room back on a full disk.

## Candidates

Each ran behind the same small driver, with segments of 256 KiB, on a fresh ext4 with a journal on a loop device. Device
bytes are from that device's counters, over 2,000 commits of one 400-byte record. Syncs are from strace. Ranges are over
three runs. The small logs have 201 records each, and the large one 500,000. The driver is not kept, as it would bring in every library.

| | Chosen | bbolt 1.5.1 | tidwall/wal 1.2.1 | raft-wal 0.4.0 | etcd's wal 3.7.5 | pebble's record 1.1.5 |
|---|---|---|---|---|---|---|
| Device KB a commit | 7.2–7.4 | 24.0 | 17.8–17.9 | 10.7–11.9 | 5.9 | 17.6 |
| Syncs a commit | 1 | 2 | 1 | 1 | 1 | 1 |
| Median commit, ms | 0.41–0.44 | 0.64–0.70 | 0.64–0.83 | 0.55–0.69 | 0.32–0.36 | 0.66–0.75 |
| 13 logs: syncs to make | 32 | 29 | 13 | 117 | 39 | 13 |
| 13 logs: ms to make | 17–24 | 11–15 | 11–15 | 72–92 | 27–28 | 9–13 |
| 13 logs: live heap, KiB | 112–118 | 80 | 1,378 | 2,712 | 15,870 | 817 |
| 13 logs: private memory, MiB | 2.0–2.1 | 2.2–2.4 | 2.7–3.0 | 2.5–3.0 | 3.5–3.6 | 2.8–2.9 |
| 13 logs: descriptors | 0 | 1 | 13 | 26 | 39 | 13 |
| Driver's size, MB | 3.3 | 2.3 | 2.6 | 7.2 | 12.4 | 10.4 |
| 200 MB: open, ms | 132–157 | 61–67 | 2–3 | 34–54 | | |
| 200 MB: a random read, µs | 17–18 | 2–3 | 202–239 | 10–12 | | |
| 200 MB: peak private memory, MiB | 3.8–4.0 | 5.4–5.9 | 4.6–4.8 | 4.5–4.8 | | |
| On disk after dropping all but 11, KiB | 128 | 223,756 | 8 | 764 | | |

Private memory includes the Go runtime. Only the chosen store checks every record when it opens. The columns for etcd
and pebble are partly empty, as their drivers did not read by index. `github.com/rosedblabs/wal` could not be fetched, and was not tried.

| Candidate | Why it lost |
|---|---|
| bbolt, with sequential keys | Three times the bytes. To shrink it must be copied, which needs room just when there is none. It has one writer, and no checksums on data pages. |
| tidwall/wal | It has no checksums: a flipped bit was read back as `hdllo`. One byte cut off its end made `Open` fail with `log corrupt`, and three zeros became three records. It syncs no folder, leaves a failed write in the file, holds its readers' lock during a sync, and needs room to drop. |
| hashicorp/raft-wal | Its README calls it experimental, and says that reads check no checksum. Each log holds 192 KiB of buffers and a bbolt file. The large log kept 501 descriptors open. |
| etcd's wal | The fewest bytes, as it allocates segments in advance. But each log holds over 1 MiB of buffers, and it brings gRPC and Prometheus. |
| pebble's record | The right format, but it brings Sentry, Prometheus and protobuf: 0.7 MiB more private memory before `main`. Its recovery from damage is not exported. |

## The choice

LevelDB's log format, through `github.com/syndtr/goleveldb/leveldb/journal`. It is the same format as pebble's, and
needs nothing outside its own module. It does the framing, the checksums and the recovery after damage. A reader can
begin at any 32 KiB block, so the index in memory has one entry a block, and not one a record.

This is less than we hoped to get from a library. Its latest release is from 2019, so it is frozen
rather than well kept. Segment files, heads and the reserve are our own code. None of the candidates keeps a reserve or
notices a copy, and a log library cannot tell a torn write from a lost end, as the next section explains.

It is slower to make than bbolt. 200 processes that each made 13 logs at once, on 5 cores, took 390 to 615 ms against 248 to 282 ms.

## A torn write or a lost end

With one sync a commit, a log whose end is zeroed looks just like one whose last write was torn. The first must close the
node, and the second must not. A second sync would settle it, at twice the cost. Instead a head is written after each sync
and left to the kernel, so it is never ahead. What this misses is a power cut and damage together, within the kernel's
delay. The node's friends still show that.

## Wrong guesses

- **An append costs one block.** The first version wrote 21 KB a commit to the device, hardly less than bbolt, though the
  process dirtied only 4.5 KB. Each sync changed the file's length, and so wrote ext4's journal. Segments now grow a whole block at a time.
- **Only unproven records need a sync at a start.** A failed write that was cut off, with a sync that failed too, came
  back after a later power cut. The crash test found it only with more seeds than its default. Every log's end is now synced.
- **A segment may overrun by one record.** On a 2 MiB disk that wasted one block in five.
- **A read can stop at a higher index.** The fuzzer made a file that the start accepted and a read refused, at every
  start. Both now judge a record with the same function.

## How it was checked

- The crash tests cut the power of a copy before every write, sync and removal. Each unsynced name, sector and length has
  a fate of its own. They also kill the process and fail steps at random. `go test ./internal/store -seeds 150` plays 150 histories of each kind.
- 21 faults were planted, most of them a sync left out. The tests missed seven. Six got a test, and the seventh showed a sync that was not needed.
- A writer of three logs on ext4 was killed 60 times, and the device was copied without the page cache. No start was suspect, and none lacked a confirmed record.
- On a full ext4 of 64 MiB, with blocks of 1 KiB and of 4 KiB, the reserve took 832 and 819 records of 5,000 bytes, and a drop gave the room back.
- `go test ./internal/store -run '^$' -bench .` times a commit, and the open and reads of a log of 200 MB.
