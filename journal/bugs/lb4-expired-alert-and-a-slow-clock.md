# LB4: an alert that had expired at its deadline arrived

**Found by** the tester `t3-fix-mail`, on real processes. The friend was read-only, the disk was lost, and the clock was behind.

**Cause.** [CB7's fix](cb7-expired-alert-arrives.md) trusted the deadline to outlast the disk.

**Fix.** The end at a deadline needs a copy as a cancel does.

**Test.** `TestAnOverdueAlertExpiresOnlyOnceAFriendHasItsEnd`.
