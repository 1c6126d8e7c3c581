# The history undid signing out (PG2)

**Found by** the tester of the page, in Chromium on real nodes. The link opened again from the history.

**Cause.** A page cannot take an address out of the history.

**Fix.** The browser remembers a short hash of a link that was signed out, and takes it only by pasting. The page also says to clear the history, from which the link can still be copied.

**Test.** `sharing.test.js`.

**The limit.** The link is the token. One that its owner pastes and one that the next user has copied are the same bytes in the same browser, and she must be able to come back. `voltmesh person renew` voids it.

## A link that works once

A second reader refuted that: the address could hold a code that works once, or until Sign out, and the page could swap it for a secret. It was weighed and not built.

**Two histories.** Ana has no phone. She has her link as a printed code, scans it with the shelter's tablet, and signs out. An hour later that address is opened on another device. In one past she has scanned her paper again. In the other the next user has copied it from the tablet's history.
The browser records the address before any script runs, so the history has all that the paper has, whatever a link holds. The node gets the same requests.

A refusal is not right in both. Her link is all that she has, and 9ca07a8's manual says that it opens her mail. It also tells the owner of a router to save her link, "because only the command can make another". Each sign-out would cut them off until somebody reaches a command line.
Only a second secret that she types would tell the pasts apart. The link would then no longer open her page, and links that are already printed have none. Whoever wants that can have it today: a token or link that is pasted into the page never enters the history.

[Another reader refuted this too](../second-reading-of-the-last-fixes.md#three-limits-that-fell), so it stays a known issue.
