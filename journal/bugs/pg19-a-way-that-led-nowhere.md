# The route showed a way that led nowhere (PG19)

**Found by** the tester of the page, in Chromium on real nodes. It was repeated in six of six runs of `/v1/split`, for 45 s each.

**Cause.** The split is only the first hop towards a cached address, and a node with no mail for a name never learns that it is cut off.

**Fix.** While a route is shown, the page also traces it, and shows no way if that has no answer. `/v1/split` is as it was.

**Test.** `route.test.js`.

**Cost.** One probe every 10 s while the route is on the screen. The wrong way can show for about 20 s.
