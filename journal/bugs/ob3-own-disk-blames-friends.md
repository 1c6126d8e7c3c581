# OB3: a catch-up that its own disk had stopped blamed its friends

**Found by** the tester `t3-operator2`, on real processes. After a lost disk the new one was too small, full or read-only. The status called a connected friend silent, and advised giving it up, which lost the unread mail.

**Cause.** A catch-up that cannot write asks for nothing, so nobody answers. The status listed every friend that was still needed.

**Fix.** While the node's own disk takes no writes, the status says that. A friend whose link is up is not listed, and cannot be given up.

**Test.** `TestACatchUpThatItsOwnDiskStopsBlamesNoFriend`. **Cost.** None.
