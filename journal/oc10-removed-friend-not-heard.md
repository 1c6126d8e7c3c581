# OC10: a lost disk ignored a removed friend that had the only copies

**Found by** an operator's tester, on real processes, with `oc10_removed_friend_is_not_heard_after_a_lost_disk.py`. [MB3's fix](mb3-removed-friend-linked.md) caused it.
A friend was added and removed while the other was off, and the node then lost its disk. It opened without five letters, and a waiting one ended `unknown`. (K1, K3, B5)

**Cause.** That fix dropped every call, as the settings lack no friend. But they lack a former one that is not retired, and no other list named it.

**Fix.** The catch-up notes such calls. Once it has all that its friends hold, it asks a caller that is not retired, and whose highest mark is neither found nor trimmed.

**Test.** `TestALostDiskAsksARemovedFriendThatHasTheOnlyCopies` failed before, and the script holds.

**Still open.** If the friends answer before that caller has called, the node opens without its mail, and fetches it at the call. Only a restored node listens first. To do so after every lost disk would add 12 s to each. `TestALostDiskWaitsForARemovedFriendThatHasYetToCall` is expected to fail.
