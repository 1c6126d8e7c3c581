# A node that was not root exited when its data disk was late (OD4)

**Found by** an operator's tester, on real processes, with `od4_late_disk_ends_a_node_that_is_not_root.py`. Root had made the mount point, as with the package. The node exited at each start, and relayed nothing.

**Cause.** A start ends on a refused permission, as that needs the owner. It did so too when the sign said that the disk was absent.

**Fix.** With that sign the node relays, names the disk, and tries its store every 5 s.

**Test.** `TestANodeThatMayNotWriteInItsMountPointRelaysUntilTheDiskIsBack`.

**Cost.** Such a node does not catch up in the disk's place, and holds no copies meanwhile. If the disk is dead, its owner must mount a new one or give it the folder.
So the script, which also asks for `delivered`, still fails: the hub no longer exits, but it is the destination's only friend. In the test such a letter can be read at once, and is `delivered` when the disk is back. That is the known issue of unread mail for which no friend has room.
