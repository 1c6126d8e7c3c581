# LD2: an owner's give-up of a revoked friend is taken back

**Found by** a tester of the fix to [OD6](od6-backup-calls-a-friend-revoked.md), which caused it. (K8)

**How it showed.** The owner revokes a friend, and gives it up. The name is given to a machine that is not yet on, and the node waits for that.

**Cause.** A give-up was written down only if the friend was not given up already, as a revoked one is.

**Fix.** It is always written down. That costs nothing.

**Test.** `TestAnOwnersGiveUpOfARevokedFriendOutlastsItsNewKeys` failed before.
