# An alert that may have arrived was called failed (PG20)

**Found by** the tester of the page, in Chromium on real nodes. The home was cut off, and the alert stopped.

**Cause.** The card went by the count alone.

**Fix.** It counts the two apart.

**Test.** `truth.test.js`.
