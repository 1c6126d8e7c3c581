# CD3: a cancel shows before it has a copy

**Found by** the clients' tester, on real processes. (D7)

**How it showed.** On a slow link a cancel waits 15 s for its copy, and is not yet answered. Asking for the letter already gives `unconfirmed`. The disk is lost, and the letter is `pending` and arrives.

**Cause.** A cancel is written as a deadline that has passed. Those are shown from the node's own disk, since a failure is due within 2 s, and a deadline is as true after a lost disk. A cancel is not.

**Not fixed, and not built.** Both are in one series of the list of outcomes, which a cursor reads in order. A cancel that waited for its copy would hold up every later deadline there.
Holding it back only from the call for one id would let that say `pending` after the list has said `unconfirmed`, with no fault at all. A fix needs a third mark in the cursor, which is a new format.

**Test.** `TestACancelIsNotShownBeforeItHasACopy` is expected to fail.
