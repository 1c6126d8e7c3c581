# PC2: a cancel spoiled the corrected list

**Found by** the tester `t2-page`, on real processes. [A fix for lateness](an-ended-alert-waits-for-a-friend.md) caused it while a friend was off, and [LB3's](lb3-restarted-alert-says-expired.md) on any node that had ever caught up.

**Cause.** Unsent names got cancelled letters under the alert's key. Both ends keep the refusal by that key, so the next list shared it.

**Fixed in part.** The first fix is undone. For LB3 the names are now only queried (`outbox/alert_query.go`), which leaves no refusal. Cancelled letters remain for an alert that has itself outlived a disk, and for 10 minutes after a catch-up in doubt.

**Options that lost.** To ask nobody brings back LB3's false `expired`. To give the next list a second key needs the first letter's verdict, and so holds up all mail to a name that is off.

**Cost.** A new record, `kindAlertExpired`. Queries wait 20 s after a start, and `expired` waits for the sender's friends, as on any other node. A query stops nothing: see [the letter on its way](a-lost-letter-passes-a-query.md).

**Tests.** `TestACancelSpoilsNoLaterListWhileAFriendIsOff`, `...AfterAnOldLoss`, `...AfterAnOldDoubt` and `alert_query_test.go`. `TestTheCancelOfAnAlertThatOutlivedADiskSpoilsNoLaterList` is expected to fail.
