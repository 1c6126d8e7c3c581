# A friend that waited for its disk answered as if it had lost it (OC8)

**Found by** the tester `t-operator`, on real processes, with `oc8_friends_late_disk_empties_a_catch_up.py`. After one lost disk, a reader got mail out of order, and a letter with two copies was `unknown`.

**Cause.** Only the log knew that the disk was absent. The keeper answered from the empty place, and the owner took that for its last word.

**Fix.** The keeper is silent until its node opens without the disk. A node also waits for its disk whenever a friend admits a loss, even if it has found all of its own mail, since that friend's copies lie there.

**Test.** `TestACatchUpWaitsForAFriendWhoseDiskIsLate`. Two older tests had used this bug to have a friend answer with nothing and later return with its copies. That friend now has no sign of its disk.

**Cost.** A friend's catch-up waits until the disk is mounted or given up. The first form of the fix caused [LC3](lc3-absent-disk-stops-a-friends-mail.md) and [LC5](lc5-two-mounted-disks-wait-for-each-other.md).
