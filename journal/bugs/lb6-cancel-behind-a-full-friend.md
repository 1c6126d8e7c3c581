# LB6: behind a full friend, a cancelled alert's names did not expire

**Found by** the tester `t3-fix-mail`, on real processes. CB7's fix caused it.

**Cause.** It waited for a copy of the cancel even where no friend had the alert.

**Fix.** It waits only if one has.

**Test.** `TestAnAlertThatNoFriendHasExpiresAtItsCancel`.
