# The owner's only token was dropped (PG5)

**Found by** the tester of the page, in Chromium on real nodes. The advice then gave a link that the Wi-Fi refuses.

**Cause.** Signing out did not know which tokens the browser had made.

**Fix.** The page asks first, and says how to get a token for the Wi-Fi.

**Test.** `joining.test.js`.
