# Five tabs took all connections (PG27)

**Found by** the tester of the page, in Chromium on real nodes. Calls took 4 to 7 s.

**Cause.** Each hidden tab waited for bulletins.

**Fix.** One hidden tab waits, and wakes the others.

**Test.** `warnings.test.js`.
