# Errors showed in the wrong place or time (PG31)

**Found by** the tester of the page, in Chromium on real nodes. They were off the screen, outdated, or below newer mail.

**Cause.** An alert's buttons used the form's output, nothing revised an output, and drafts always came last.

**Fix.** Errors show on their card, a silence is put in the past once it ends, and a stopped draft keeps its place.

**Test.** `truth.test.js`.
