# `unconfirmed` is listed twice after a lost disk (KL6, open)

**Found by** a tester's fuzzer on real processes, twice. The manual allowed it only for a node that was alone, but there a friend was on.

**Cause.** A lapse is listed once it is on the node's own disk, since a failure is due within 2 s. If that disk is lost before a friend has the lapse, the letter lapses again in the next term, at a place that no cursor has passed. Both rows are true.

**Tried.** Listing a lapse only once it is Confirmed. Of 400 seeds aimed at mail, from 1510000000, 7 were then late, against none. In two that were read, the failure came 3.5 and 6.7 s after its deadline. It does nothing for a node that is alone.

**Not built.** A cursor could carry the deadline of the last lapse that it has passed, so this is no limit, and it has left "Done alone". But twins, alerts and late witnesses all move deadlines, and late mail has some that never lapsed.
Each mistake there would hide a failure for good, which is worse than a repeat.

**Tests.** `TestAFailureWhoseCopyIsOnItsWayIsListedOnce` is expected to fail. `TestAFailureThatHasACopyIsListedOnce` passes.
