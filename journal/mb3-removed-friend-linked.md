# MB3: a removed friend got a link again after a lost disk

**Found by** the tester `t3-mesh`, on real processes.

**Cause.** Any catch-up took the call of a node that an old list named, until a true friend said that it was retired.

**Fix.** A node that has only lost `data/` has its true settings, and takes no calls in that catch-up.

**Test.** `TestALostDiskLinksNoRemovedFriend`.

**Not changed.** A restart in that catch-up forgets why it began. And a caller that holds mail which the opened log lacks is still asked.
