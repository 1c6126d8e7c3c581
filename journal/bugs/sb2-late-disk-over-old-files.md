# Old files under a mount point hid that the disk was late (SB2)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_late_mount_over_old_files_fails_mail.py`. At the upgrade the node opened on an old copy under the mount point, and five letters ended `unknown`.

**Cause.** Only an empty `data/` was taken for an absent disk.

**Fix.** At an upgrade from format 2, a disk that `/etc/fstab` lists is expected whatever lies under it. The first version leaves no mark, so nothing would show its old store to be old, and a sign would not stop its conversion.
So such a store is left alone while a listed disk is absent, and the node only relays. Mount units of systemd and OpenWrt's table are read too.

**What is left.** With no list, old files are also what a `data/` that was put back looks like, and that must catch up and open. `TestADiskThatNoTableListsIsExpectedOverOldFiles` is expected to fail.

**Tests.** `TestAListedDiskIsExpectedAtTheUpgradeWhateverLiesUnderIt`, `TestAnOldStoreUnderAListedDiskIsNotConverted`, `TestTheTablesOfSystemdAndOpenWrtAreRead`. **Cost.** With a stale line in the table, a node whose store is also suspect at that start waits until `data.mounted` is deleted.
A node of the first version waits until the line is taken out.
