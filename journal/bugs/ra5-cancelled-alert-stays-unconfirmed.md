# RA5: an alert's unsent names stay unconfirmed for good

**How it showed.** Found by the tester t2-record, on real processes. A friend's link was cut, and it was off for the minute after a cancel. It then was in reach through the mesh, and the names never became `expired`.

**Cause.** The alert had its end spread to every friend once, and that lasts a minute.

**Fix.** The alert renews it until every friend has the mark.

**Cost.** A friend that is off is asked for as long as such an alert is remembered.

**Test.** `TestACancelledAlertSettlesWhenAFriendReturnsOverAnotherWay`.
