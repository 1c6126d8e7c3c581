# RB1: on a read-only root, a data disk that was mounted late had its log overwritten

**Found by** the tester `t3-record2`, on real processes. Five accepted letters were gone from the files, and the log said "nothing lost".

**Cause.** The store surveyed the empty mount point, and could not write there. It tried again after the mount, with what it had concluded of the empty place. The guard against a replaced folder began only after that step.

**Fix.** The step first checks that the folder is the one that was surveyed, or still has no segment if there was none. Otherwise the store is opened again (`store/place.go`).

**Test.** `TestAStoreThatIsMountedOverAnUnwritablePlaceIsNotOverwritten`. **Cost.** None.
