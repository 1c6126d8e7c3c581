# QC3: a conversation that was removed was shown again

**Found by** the tester `t3-page`, on real processes.

**Cause.** After a lost disk and before Start, Remove took the missing file for nothing to do. And an old `data/` has the old file.

**Fix.** Remove first brings back what has notes. An old file is swept of what [the notes of erasures](qc5-stand-in-brings-back-the-erased.md) list, within their limits.

**Tests.** `TestRemovingBeforeStartReachesTheNotes`, `TestAnOldFileBringsBackNothingThatWasErased`.
