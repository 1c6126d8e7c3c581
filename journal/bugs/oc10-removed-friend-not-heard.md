# OC10: a lost disk ignored a removed friend that had the only copies

**Found by** an operator's tester, on real processes, with `oc10_removed_friend_is_not_heard_after_a_lost_disk.py`. [MB3's fix](mb3-removed-friend-linked.md) caused it.
A friend was added and removed while the other was off, and the node then lost its disk. It opened without five letters, and a waiting one ended `unknown`. (K1, K3, B5)

**Cause.** That fix dropped every call, as the settings lack no friend. But they lack a former one that is not retired, and no other list named it.

**Fix.** The catch-up notes such calls. Once it has all that its friends hold, it asks a caller that is not retired, and whose highest mark is neither found nor trimmed.

**Test.** `TestALostDiskAsksARemovedFriendThatHasTheOnlyCopies` failed before, and the script holds.

**The rest.** If the friends answered before that caller had called, the node opened without its mail. To listen after every lost disk would add 12 s to each, and miss a caller that is off.
But the folder outlives the disk. The node now keeps its list there too, in `data.holders`, and takes it at each start as it would a friend's. So a catch-up asks the removed friend and waits for it, unless a friend's list shows it retired since. A restart no longer forgets a former friend either.
The file has only the retirements of names that are asked. With all of them, a node that had lost its disk with all its friends would have ignored a retired caller with the last copies.

**Tests.** `TestALostDiskWaitsForARemovedFriendThatHasYetToCall`, and on real processes `TestALostDiskWaitsForAFriendThatCameAndWentWhileTheOtherWasOff`.

**Cost.** One small synced file, at the first start and when the list changes. A friend that is removed while the node is stopped, with no run between that and the loss, is waited for until it answers or is given up, also if it was the only one.
A folder that cannot be written has no such file, and depends on the call as before. A folder that is lost too means a restore, which is another known issue.
