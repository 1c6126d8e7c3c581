# QC1: a sent message that was erased with no friend connected comes back after a lost disk

**Found by** the tester `t3-page`, on real processes. [KB10's fix](kb10-conversations-have-no-copy.md) caused it.

**Cause.** The erasure is confirmed from the node's disk alone, like a cancel, and the friend still has the note.

**Not fixed.** After the loss, the friend has the same note whether or not it was erased. Only refusing to erase in a blackout would close that. KB10's fix stays, since to lose what was sent is worse.

**Test.** `TestANoteThatWasDroppedWithNoFriendStaysDropped` is expected to fail.
