# "The inbox is emptied" was false (PG21)

**Found by** the tester of the page, in Chromium on real nodes. A named reader held 128 messages.

**Cause.** The page did not look.

**Fix.** It reads the status afterwards, and says how much waits and for whom it may. The counts say what they include.

**Test.** `truth.test.js`.
