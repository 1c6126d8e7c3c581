# CB7: a cancelled alert said expired, and then arrived

**Found by** the tester `t3-clients2`, on real processes. The only friend was connected and read-only, and the sender then lost its disk.

**Cause.** Unsent names expired once every friend had the cancel's mark. One that cannot write has that only in memory, and no copy, so the catch-up brought the alert back without its cancel.

**Fix.** If a friend has the alert, they expire only once one has a copy of its end. The loss can still [undo it](kb20-kb18-confirmed-alone.md), but no final answer goes with that.

**Test.** `TestACancelledAlertExpiresOnlyOnceAFriendHasTheCancel`. **Cost.** Such names stay `unconfirmed` for longer.
