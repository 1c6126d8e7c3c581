# Nothing said that a node answers once (PG12)

**Found by** the tester of the page, in Chromium on real nodes. One phone's answer replaced another's unseen.

**Cause.** The words were missing.

**Fix.** The form, the question and the manual say so. Each phone shows the answer that stands.

**Test.** `questions.test.js`.
