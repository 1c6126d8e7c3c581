# QC1: a sent message that was erased with no friend connected comes back after a lost disk

**Found by** the tester `t3-page`, on real processes. [KB10's fix](kb10-conversations-have-no-copy.md) caused it.

**Cause.** The erasure is confirmed from the node's disk alone, like a cancel, and the friend still has the note.

**Not fixed, as two promises conflict.** In one history a message is sent, the friend goes off, and the disk is lost. In the other it is also erased before the loss.
The friend's disk is the same in both, and is all that is left. The first must show the message (K3), and the second must not (P8).
To confirm no erasure until a friend has it would tell them apart, but then nobody could erase in a blackout, or so make room on a full disk. To lose what was sent is worse too, so the message comes back.

**Test.** `TestANoteThatWasDroppedWithNoFriendStaysDropped` is expected to fail.
