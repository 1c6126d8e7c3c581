# Erased mail stayed on a full disk, and after an upgrade

**Found by** the author of the purge (a model), by reading. (PE6, P8)

**Causes.** A purge writes each segment again. Once root has filled the disk, the blocks that the reserve gives up do not come back, so there was no room for that. And what 9ca07a8 had erased was purged only if a file of conversations showed that release, so a person whom it had removed stayed on a node with none.

**Fix.** The new segment is made of a file of the stock, and the old one takes its place there, overwritten. A second name keeps the old one's blocks across the rename. A log that shows a removed person and has never had a purge gets one as it opens.

**Tests.** `TestAPurgeNeedsNoFreedBlock`, `TestAPersonWhomAnEarlierReleaseRemovedLeavesTheLog`.

**Not taken.** Overwriting records in place needs no room, but a power cut could tear a batch that also holds live mail with no copy.

## Among large letters

A segment that one large record had made longer than the stock's files still waited for freed blocks.

**Fix.** The reserve's own file joins the stock for one swap. A second swap gives the segment its own blocks again. A purge also borrows one block at first, since root kept a whole segment of the reserve after each start.

**Found on the way.** A read that had the old file open while it was overwritten took that for damage, and the store was opened again. Such a read is now repeated.

**Tests.** `TestAPurgeOfAnOversizedSegmentNeedsNoFreedBlock`, `TestAKillAtEachStepOfAPurgeThroughTheReserveCostsNoRecord`, `TestAReadOutlastsTheSwapOfItsSegment`.

**Cost.** Such a segment is written twice, and the reserve's file several times. A kill during the swap can lose that file's blocks to root, and the purge then waits.

## Still open

With no reserve there is nowhere to put a copy, or a journal for overwriting in place. The status now says that erased mail is still on the disk (`TestAPurgeThatHasNoRoomSaysSo`). `TestAPurgeNeedsNoReserve` is expected to fail.

**Weighed.** The erasure's answer could wait for the purge, or refuse. But a pass over a large log takes minutes, and erasing is how an owner makes room.
