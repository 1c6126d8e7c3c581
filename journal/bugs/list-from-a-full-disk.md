# `send --to-list` with no key failed on a full disk

**Found by** the tester `t-clients`, as a lead. The node could still have taken an urgent alert.

**Cause.** The command saves its key before it sends, and that needed a block.

**Fix.** The key then goes into the name of an empty file.

**Test.** `TestAListIsSentOnceFromAFullDisk`. **Cost.** None.
