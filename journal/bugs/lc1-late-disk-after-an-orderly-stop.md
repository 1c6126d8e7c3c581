# LC1: after an orderly stop, a late disk left the node closed

**Found by** the tester `t2-log`, on real processes. [SB8's fix](sb8-advice-for-a-hidden-data-goes-round.md) caused it.

**Cause.** A node in doubt opened without its disk, since it knew where that log ended. The mount then hid a log whose end was not noted, and the doubt was still there.

**Fix.** The noted end counts only for a log that a mount hides.

**Test.** `TestANodeInDoubtWaitsForALateDiskAlsoAfterAnOrderlyStop`. **Cost.** A node in doubt whose disk is dead waits for its owner, as before that fix.
