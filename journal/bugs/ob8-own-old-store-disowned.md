# OB8: a node's own old store of 245135b is disowned

**Found by** the tester `t3-operator2`, on real processes. [The check of the owner](f5-another-nodes-data.md) caused it.

**How it shows.** A copy from before the upgrade is put back after friends have trimmed all that it has. The node stays closed until its owner moves `data/` away.

**The two histories.** The store names nobody, and shares no boot with what friends hold. In one history it is this node's, and in the other a stranger's. Opening in 30 s is right in the first, and shows another's mail in the second.
The node stays closed, and says what to do. To move the store away by itself would be a guess about someone's only copy.

**Fixed where the node has kept its files.** The copy's `heads` names the inode and birth time of the file that it was copied from, and `data.mark` names those of the file that the node last ran on.
If they agree, and the mark's last byte says that this store was known to be the node's, so is the copy. A mark of an earlier release does not count, as `cp -a other/data* .` brings one along.
`TestACopyFromBeforeTheUpgradeIsKnownByTheMark` shows it. It costs nothing.

**What is left** is a copy from before `data/` was last moved, emptied or put back, and a file system with no birth times. `TestAnOldStoreThatNamesNoOwnerIsKnownAfterManyTrims` is expected to fail.
