# Y3: a late mount voided intact mail

**Found by** the tester `t-fix-copies`, on real processes, in the first fixes of F1 to F6.

**Cause.** A hole counted as seen.

**Fix.** A term lists its holes, and keeps what fills them.

**Test.** `TestMailInAHoleIsKeptWhenItsHoldersDiskIsMounted`.

**Cost.** Entries from a hole are listed after later ones.
