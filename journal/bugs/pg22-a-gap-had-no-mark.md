# A conversation did not mark its gap (PG22)

**Found by** the tester of the page, in Chromium on real nodes. Photos had been dropped.

**Cause.** Only the list had a mark.

**Fix.** Each conversation has one too. The node does not record which of them lost something.

**Test.** `history.test.js`, which passes the real limit of 64 MiB.
