# LB9: a list that was interrupted under 843aa44 and then sorted arrived twice

**Found by** the tester `t3-fix-mail`, on real processes.

**Cause.** That release named the file with a run's key after the list in its order, so the rerun found no key.

**Fix.** While such files exist, the command takes the first order from the node's alerts with the same text and names.

**Test.** `TestAListThatWasInterruptedBeforeTheUpgradeAndIsSortedArrivesOnce`. **Cost.** One more call for each list, while such a file is left.
