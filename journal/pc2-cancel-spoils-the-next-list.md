# PC2: with a friend off, a cancel spoiled the corrected list

**Found by** the tester `t2-page`, on real processes. [A fix for lateness](an-ended-alert-waits-for-a-friend.md) caused it.

**Cause.** Unsent names got cancelled letters under the alert's key, and the next list shared those.

**Fixed in part.** That fix is undone. [LB3's](lb3-restarted-alert-says-expired.md) does the same on a node that has ever caught up. It stays, as this failure is reported truly and LB3's `expired` was false.

**Tests.** `TestACancelSpoilsNoLaterListWhileAFriendIsOff`. `...AfterAnOldLoss` is expected to fail.
