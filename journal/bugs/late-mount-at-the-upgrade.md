# A disk that was absent at the first start after an upgrade was taken for lost

**Known** from the README, and found for the later releases by the tester `t3-operator` (OB4). On real processes: five letters wait on a node of e73af8b, the new version boots before the disk is mounted,
and a sixth is accepted. Once the disk is mounted, the five are `expired`, since they may not arrive after the sixth.

**Cause.** The sign `data.mounted` is written by this version, which had never seen the disk.

**Tried.** Waiting whenever such a start finds `data/` empty. `upgrade_late_mount_deletes_old_store.py` then never settled, and a node whose `data/` was emptied would wait for nothing.

**Fix.** An empty `data/` on which `/etc/fstab` has a disk gets the sign. With the disk listed, the five were delivered in order, and deleting the sign opened the node.

From 245135b and 843aa44 the five were `unknown`, which harms more than a wait. So there an empty `data/` at the first start is enough. `data.mark` is now one byte longer, which tells that start.
The stamp in the mark was tried for that first, but 843aa44 has one too.

**The two histories that remain.** A node of e73af8b is upgraded, `data/` is empty, and nothing lists a disk. Either it was emptied, or somebody will mount one by hand. Opening keeps K2 in the first, and fails letters early in the second.
Likewise a store that gives read errors has a dead sector or a loose cable. The node opens, as mail would otherwise stop for good, and the sender is told of each letter that fails.

**Tests.** `TestADiskThatTheSystemListsIsExpected`, `TestAnEmptyDataFolderAtTheUpgradeIsTakenForAnAbsentDisk`. `TestMailOnADiskThatIsMountedLateIsAllSent` and `TestLettersInAStoreThatIsReadLateAreAllSent` are expected to fail.

**Cost.** A node whose disk has died, or whose `data/` was emptied, just before the upgrade waits until a disk is mounted, or the sign is deleted.
