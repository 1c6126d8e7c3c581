# The first sign of a disk said that friends had all (SB1)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_in_a_blackout_then_late_mount_fails_mail.py`. A node with letters from a blackout was upgraded, or moved to a disk. At the next boot that disk was late, and all five ended `unknown`.

**Cause.** The first `data.mounted` was written empty, and only a new confirmation filled it.

**Fix.** Unless the node has never run or the disk is empty, the first sign says that the disk may have uncopied mail. The usual review empties it once friends know of all.

**A wrong turn.** At first an empty disk counted too, and a test found a node waiting for it with no need.

**Test.** `TestTheFirstSignOfADiskDoesNotSayThatFriendsHaveAll`. **Cost.** Until then a node that loses that disk waits for it, or for its owner.
