# A typed choice did not count (PG9)

**Found by** the tester of the page, in Chromium on real nodes. It looked like a tapped one.

**Cause.** It replied to nothing.

**Fix.** It answers the question if that is the latest message. Otherwise the page says that it does not count.

**Test.** `questions.test.js`.
