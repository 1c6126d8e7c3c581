# X9: On a full disk the page could free nothing

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** F25's fix frees only what is read, and the marks did not fit.

**Fix.** They count from memory, and go with the next write. A restart before that makes them unread again.

**Test.** `TestOnAFullDiskMailCanStillBeReadAndFreed`, which failed without the fix.
