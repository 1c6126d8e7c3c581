# Commands miss a running node whose disk was unplugged and put back (V3)

**How it showed.** On real processes, the disk with a node's whole folder dropped off and was mounted again, and the node resumed by itself. `friend remove` and `announce`
then reported success, but the node kept the link, and relayed the mail of the removed or revoked friend.

**Cause.** Since F41 the process outlives its disk, but it claims the folder only once. Its locks are on the inodes of the old mount, so commands take it for stopped, and do not tell it.

**Test.** `TestAFriendIsRemovedAfterTheNodesDiskHasComeBack` is expected to fail.
