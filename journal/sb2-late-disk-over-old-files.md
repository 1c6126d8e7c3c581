# Old files under a mount point hid that the disk was late (SB2)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_late_mount_over_old_files_fails_mail.py`. At the upgrade the node opened on an old copy under the mount point, and five letters ended `unknown`.

**Cause.** Only an empty `data/` was taken for an absent disk.

**Fix.** At an upgrade from format 2, a disk that `/etc/fstab` lists is expected whatever lies under it. The first version leaves no mark, so from there `data/` must still be empty.

**Test.** `TestAListedDiskIsExpectedAtTheUpgradeWhateverLiesUnderIt`. **Cost.** With a stale line in the table, a node whose store is also suspect at that start waits until `data.mounted` is deleted.
