# Mail that never left "may have arrived" (PG17)

**Found by** the tester of the page, in Chromium on real nodes. Its name was never found.

**Cause.** The page ignored `never_left`.

**Fix.** It says that the message never left.

**Test.** `truth.test.js`.
