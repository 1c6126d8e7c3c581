# The history undid signing out (PG2)

**Found by** the tester of the page, in Chromium on real nodes. The link opened again from the history.

**Cause.** A page cannot take an address out of the history.

**Fix.** The browser remembers a short hash of a link that was signed out, and takes it only by pasting. The page also says to clear the history, from which the link can still be copied.

**Test.** `sharing.test.js`.

**The limit.** The link is the token. One that its owner pastes and one that the next user has copied are the same bytes in the same browser, and she must be able to come back. `voltmesh person renew` voids it.
