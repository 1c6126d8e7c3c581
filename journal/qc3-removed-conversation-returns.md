# QC3: a conversation that was removed was shown again

**Found by** the tester `t3-page`, on real processes.

**Cause.** After a lost disk and before Start, Remove took the missing file for nothing to do. And an old `data/` has the old file.

**Fixed in part.** Remove first brings back what has notes. An old file still shows what it has, and that was not tried.

**Test.** `TestRemovingBeforeStartReachesTheNotes`.
