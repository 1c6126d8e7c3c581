# Erased mail stayed on a full disk, and after an upgrade

**Found by** the author of the purge (a model), by reading. (PE6, P8)

**Causes.** A purge writes each segment again. Once root has filled the disk, the blocks that the reserve gives up do not come back, so there was no room for that. And what 9ca07a8 had erased was purged only if a file of conversations showed that release, so a person whom it had removed stayed on a node with none.

**Fix.** The new segment is made of a file of the stock, and the old one takes its place there, overwritten. A second name keeps the old one's blocks across the rename. A log that shows a removed person and has never had a purge gets one as it opens.

**Tests.** `TestAPurgeNeedsNoFreedBlock`, `TestAPersonWhomAnEarlierReleaseRemovedLeavesTheLog`.

**Not taken.** Overwriting records in place needs no room, but a power cut could tear a batch that also holds live mail with no copy.

**Left.** A purge waits on a disk that takes no write, or that was too full for a stock from the node's first start. A segment that one large record has made longer than the stock's files waits for freed blocks too, which photos can cause. `TestAPurgeOfAnOversizedSegmentNeedsNoFreedBlock` is expected to fail. A larger file in the stock could stand in while the old one is overwritten, and was not built.
