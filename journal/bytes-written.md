# The bytes that a message writes, and the cost of its call

All figures are from real processes on a shared virtual machine, Linux 7.3. None is from flash, whose pages are larger than a sector.

## Bytes

60 nodes sent 1,174 messages in 40 s of calm (`voltmesh-lab gen --nodes 60 --load 6 --seconds 40 --weather calm --seed 5`), on a fresh ext4 on a loop
device of their own. Bytes are that device's count over 30 s. `/proc/PID/io` does not show inodes or the journal. A message took 12.2 to 12.8 syncs throughout.

| Each step on top of the last | KB a message, no journal | With a journal | p99, ms | Private MiB |
|---|---|---|---|---|
| Before | 104.9 | 112.3 | 123; 133 | 4.25; 4.23 |
| Segments grow by 16 KiB and not 4 | 105.4 | 67.0 | 140; 133 | 4.29; 4.29 |
| Small appends to friends' logs write only their sectors | 76.3; 75.6; 75.6 | 37.0 | 128; 136; 128; 127 | 4.33 to 4.40 |
| **The own log too, with its last 16 KiB in memory** | **60.4; 60.4** | **22.1** | 126; 119; 134 | 4.41 to 4.42 |

Processor time was 5.3 to 6.3 ms a node-second in all of them, with no order. The latencies are within the machine's noise too.

With no journal, 51 of the 60 KB are inodes. Each write changes the file's modification time, and ext4 then writes the inode's block even in `fdatasync`. Only fewer
syncs, or mounting with `lazytime` (not tried), can change that.

One writer of 400-byte records, in bytes for each at the device:

| Growth | Page cache, no journal | Sectors | Page cache, journal | Sectors |
|---|---|---|---|---|
| 4 KiB | 8,941 | 5,677 | 6,855 | 4,041 |
| 16 KiB | 8,978 | 5,489 | 5,444 | 2,068 |
| 32 KiB | 9,016 | 5,483 | 5,232 | 1,762 |

- Leaving out the heads and the mark, or the `fstat` before each write, gained under 1%.
- `sync_file_range` and then a sync of some clean file would skip the inode. It is unsound on file systems that copy on write, and was not built.
- The cost: a record that was written as sectors is in no cache. One that is read after it has left the last 16 KiB comes from the device, under the node's mutex.

## The call

A profile of `BenchmarkAccept/held` on one core had about half of the time in HTTP: 17% in the kernel's write of the answer, 8% in reading, 10% in parsing the request, and
the rest in net/http's deadlines, contexts and headers. The node's own handlers were about 2%, so tuning them was not tried, and neither was a server of our own.
The way to spend less is to make fewer calls, so `POST /v1/batch` takes up to 256 messages.

The node's processor time for each message of 200 bytes, in µs, with the two builds run in turn while the machine's load average rose from 20 to 160:

| | 245135b | Now |
|---|---|---|
| One call each, 256 clients | 75.5; 71.6; 93.0 | 73.1; 97.4; 72.5 |
| 32 in a call, 8 clients | | **25.7; 25.2; 27.0** |
| One call each, and delivered | 118; 174; 126 | 123; 180; 148 |

So a single offer costs what it did. Delivery was dearer in all three pairs, with the rest of mail and the wire changed too, and that was not looked into.
