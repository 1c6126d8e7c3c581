# V3: after its disk came back, a running node was taken for stopped

**Found by** a tester of the fixes for failing disks. `friend remove` and `announce` exited 0, and the node kept its link to a thief.

**Cause.** Since F41's fix the process outlives its disk. Its locks stayed on the dead mount, so commands told nobody.

**Fix.** From its first failure on, the node tries each second to claim the folder, and reloads when it gets it. A node that has not yet noticed that its disk went is taken for stopped until it does, as before.

**Test.** `TestAFolderThatComesBackIsClaimedAgain` is of the new function. The tester's script and its `TestAFriendIsRemovedAfterTheNodesDiskHasComeBack` failed before the fix, and hold with it. That test now waits for the reload, which can come a second after the command.
