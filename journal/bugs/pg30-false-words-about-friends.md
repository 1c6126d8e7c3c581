# Words about friends were false (PG30)

**Found by** the tester of the page, in Chromium on real nodes. A link was promised with no address, and "no longer a friend" stayed.

**Cause.** Neither was checked.

**Fix.** The page checks both addresses, and drops the old words when a friend is added.

**Test.** `truth.test.js`.
