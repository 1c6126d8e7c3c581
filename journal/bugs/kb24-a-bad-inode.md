# A bad inode stopped all mail until fsck (KB24)

**Found by** `debugfs clri`, in journal/old-disks-and-shortage.md.

**Cause.** A name with a bad inode can be neither opened, removed nor replaced, and the store needed the names `heads` and `store-2.db`.

**Fix.** If the last heads file cannot be opened, `heads.N` with the next number takes its place. The store counts as damaged, and catches up.

**Test.** `TestABadInodeOfTheHeadsCostsOnlyACatchUp`. **Cost.** None.

**What is left.** With a bad inode of the store's folder, or of `data/`, the node still only relays until the disk is checked.
Two histories were played on ext4 with real processes, each with five letters that only that disk had. In one a bit of the folder's inode is flipped: after fsck all five were delivered.
In the other the inode is garbage: fsck moved the files to `lost+found`, and the five were `unknown`. In both the node sees only `open store-2.db: bad message`.
Going on in a second folder would keep K2 in the second history, and in the first call sound mail `unknown` or pass it, as after a late mount. So the node waits, and names fsck.
`TestABadInodeOfTheStoresFolderCostsOnlyACatchUp` shows it.
