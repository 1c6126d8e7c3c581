# CB5: an alert that had lost its names could never be finished

**Found by** the tester `t3-clients2`, on real processes. Its own record fitted at a full friend, and those of its 6,144 names did not. After a lost disk it listed them all as failed, and a repeat sent nothing.

**Cause.** Any alert with the request's id counted as whole.

**Fix.** A repeat of one that lacks names, and has not ended, writes it anew with its old deadline. Names that have a letter keep it.

**Test.** `TestAnAlertThatHasLostItsNamesIsFinishedByARepeat`.

**Cost.** Like an alert that was lost whole, it takes a new place in each name's order.
