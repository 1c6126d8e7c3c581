# RA9: copies that a friend had lost were counted

**Found by** the tester `t2-record`, on real processes. A friend came back with an empty, smaller disk. Repeats said `copies: 2`, and nothing warned.

**Cause.** A safe batch above `marked` counts as copied, and only a friend's removal raised that.

**Fix.** Any answer that shows a safe batch to have no holder raises it, also after a restart.

**Test.** `TestCopiesThatAFriendHasLostAndHasNoRoomForAreNotCounted`.
