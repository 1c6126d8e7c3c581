# A link that failed opened the last person's mail (PG1)

**Found by** the tester of the page, in Chromium on real nodes. Ben's link was refused, and Ana's mail showed.

**Cause.** The page went on with the stored token.

**Fix.** Another link drops a person's stored token first, and the page stays locked until a link is good.

**Test.** `sharing.test.js`.
