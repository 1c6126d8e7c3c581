# LB8: a list in another order was a second alert under its key

**Found by** the tester `t3-fix-mail`, on real processes. The cancel that the second run named left the first alert going.

**Cause.** An alert's id depends on the order of the names.

**Fix.** The node finds a repeat by its key and its names. The ids stay as they are, since they must match those that 843aa44 gave.

**Test.** `TestAListThatIsSortedUnderItsKeyIsTheSameAlert`. **Cost.** None seen.
