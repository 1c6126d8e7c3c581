# A disk that hangs stalled relaying, and offers waited for good (KB27)

**Found by** reasoning, in journal/old-disks-and-shortage.md. Both parts showed on real processes, with a pipe in place of a segment and a lease on the mark.

**Cause.** The core reads bodies, and the store measured the disk, under the one mutex. Nothing timed a write.

**Fix.** A read runs in a goroutine of its own. If it takes 5 s, the boot ends as if the store had broken, and the next relays without it. Measuring and closing are waited
for 1 s at most. When a write to the own log has taken 20 to 25 s, the calls that wait get `result_unknown`, later ones get 503, and the status says `disk_failing`.
The waits are counted in ticks, so a paused process does not blame its disk.

**Considered.** A watchdog that abandons the stuck event. The stuck goroutine may be the socket's reader, so the socket could be neither closed nor used.

**The replay** at a start or after a catch-up was one event too. With 150,000 unread notes (100 MB), a status call waited 2.2 s at a start and 2.1 s at a catch-up, in one run of real processes on a busy machine.
The scan and the replay now go in steps of 1 MiB (`maillog/replay.go`). The box stays closed meanwhile, and the log neither trims nor writes a batch. `TestNoCallReadsAWholeLargeLog` failed before.

**What is left.** Sorting and indexing what was replayed is still one event. On a disk in memory and one busy core it took 0.4 s of 1.1 s for 150,000 notes of 600 bytes, and 0.6 s of 1.3 s for empty ones.
No fix was built, as that part writes records and would have to outlast a log that closes under it. `TestNoCallIndexesAWholeLargeLog` is expected to fail.

**Tests.** `TestANodeRelaysWhenAReadHangs`, `TestAnOfferDoesNotWaitForGoodOnAWriteThatHangs`.

**Cost.** A switch of goroutines for each read and each commit, which was not measured. A card that stalls a read for over 5 s now costs a restart of the links.
