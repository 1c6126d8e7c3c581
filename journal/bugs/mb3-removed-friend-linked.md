# MB3: a removed friend got a link again after a lost disk

**Found by** the tester `t3-mesh`, on real processes.

**Cause.** Any catch-up took the call of a node that an old list named, until a true friend said that it was retired.

**Fix.** A node that has only lost `data/` has its true settings, and takes no calls in that catch-up.

**Test.** `TestALostDiskLinksNoRemovedFriend`.

A restart in that catch-up forgot why it began, and took such calls again. The state now keeps that, and the test restarts the node.

**Not changed.** A caller that holds mail which the opened log lacks is still asked.
