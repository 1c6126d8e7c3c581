# A repeated question showed a wrong answer (PG8)

**Found by** the tester of the page, in Chromium on real nodes. The last tap sent nothing.

**Cause.** Each asking showed its own last answer.

**Fix.** Every tap sends, and all askings show the latest.

**Test.** `questions.test.js`.
