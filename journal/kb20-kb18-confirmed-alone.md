# What was confirmed alone goes with the disk (KB20, KB18): open

**Found by** the judges' own excuses, and on real processes by the tester `record`.

**KB20.** A letter is cancelled with no friend up, and the disk is lost before one is. The friends' disks are then the same as if there had been no cancel. The node must send the letter in that history, so it does in both. The only other way is to refuse a cancel in a blackout, which is when it is most needed, and the letter would then arrive in every history. The same goes for an outcome that fits at no friend, though the destination soon gives that again.

**KB18.** A keyed letter to the node itself is read with no friend up, and the disk is lost. Nothing is left that differs from a first try. The reader's cursor could name the ids that it has passed, but not all of them in a bounded size. Showing such mail only once a friend has it would stop a node's own notes in a blackout. The repeat has the same id, so a reader can tell.

**Tests.** `TestACancelWithNoFriendUpOutlivesALostDisk`, `TestAnOutcomeThatHasNoCopyDoesNotGoBack` and `TestAKeyThatIsRepeatedAfterItsOnlyCopyWasLostSendsNothing` are expected to fail.
