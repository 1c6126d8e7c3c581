# Small screens left no room (PG26)

**Found by** the tester of the page, in Chromium on real nodes. A conversation had 32 px.

**Cause.** Bulletins and buttons took fixed parts.

**Fix.** The page scrolls on a low screen, the text box has its own row on a narrow one, and a photo opens at full size.

**Test.** `warnings.test.js`. `truth.test.js`.
