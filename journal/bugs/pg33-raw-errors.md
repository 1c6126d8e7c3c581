# Raw errors showed (PG33)

**Found by** the tester of the page, in Chromium on real nodes. They came from the name `..`, the address `::`, a full browser and a bad JPEG.

**Cause.** They were the browser's own.

**Fix.** Each has words. The outbox does not say whether a courier refused, so the page names that as a possible cause.

**Test.** `joining.test.js`. `truth.test.js`.
