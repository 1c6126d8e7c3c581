# A bad inode stopped all mail until fsck (KB24)

**Found by** `debugfs clri`, in journal/old-disks-and-shortage.md.

**Cause.** A name with a bad inode can be neither opened, removed nor replaced, and the store needed the names `heads` and `store-2.db`.

**Fix.** If the last heads file cannot be opened, `heads.N` with the next number takes its place. The store counts as damaged, and catches up.

**Test.** `TestABadInodeOfTheHeadsCostsOnlyACatchUp`. **Cost.** None.

**What is left.** With a bad inode of the store's folder, or of `data/`, the node still only relays until the disk is checked. That was not attempted.
A second folder could stand in, but the first may become readable again with the only copy of some mail, and a node cannot read two stores at once.
`TestABadInodeOfTheStoresFolderCostsOnlyACatchUp` shows it.
