# OC2: a boot before the data disk was mounted lost the page's messages of that time

**Found by** the tester `t-operator`, on real processes, following the guide.

**Cause.** The node opened its conversations wherever `data/` was. So it had forgotten Start, and a new file was then hidden by the mount.

**Fix.** While the disk is away the book uses a file beside `data/`, and enters that in the disk's file later. An empty one remembers Start.

**Test.** `TestABootWithoutTheDataDiskHidesNoConversation`.

An erasure reached only the file that was in use. [It now leaves a note](qc5-stand-in-brings-back-the-erased.md) in the mail log.
