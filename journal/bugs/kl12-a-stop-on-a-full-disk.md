# KL12: an orderly stop on a full disk left no proof

**Found by** a reader (a model) of the limits. Two friends that then move to new disks together call waiting mail `unknown`.

**Cause.** `data.stopped` was made only at the stop, and needed a block.

**Fix.** A running node keeps `data.running`. The stop overwrites that, and renames it.

**Test.** `TestAStopIsNotedOnADiskThatHasFilledUp`, with injected errors.

**Cost.** One block, and one sync at each start.

**Left.** A disk that was full from the start, one that copies on write, and overlayfs, which keeps no birth times. After a crash it is a proved limit.
