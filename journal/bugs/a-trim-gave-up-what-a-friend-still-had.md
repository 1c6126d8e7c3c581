# A trim gave up what a friend still had

**Found** as a known issue: `TestNotesThatAFriendStillHasOutlastATrimForRoom` was expected to fail. It came with [outlines](a-catch-up-fetched-all-before-it-opened.md). On 9ca07a8 the node waited for the friend.

**Cause.** No trim passes an outline. So a log that needed room or memory gave up the bulk if its holders were away, or if the disk was full. Friends then dropped it.

**Fix.** A trim gives up only bulk that no friend has. A full node refuses mail until the friend is back or removed, and `disk_full` names it.
New mail leaves twice the room of the bulk. That lands behind all waste on the disk, so a trim must carry it once more before any room is freed. In the simulator, 900 kB of notes took 1.6 MB.

**Tests.** That test, `TestAFullDiskIsFreedOnceTheFriendWithItsNotesIsGone` and `TestNotesWaitForRoomThatSomethingElseHasTaken`. They replace `TestAFullDiskIsFreedThoughNotesAreOutOfReach`, which demanded the loss.

**Cost.** If another program or friends' copies take that room, the node stays full until space is freed or the friend is removed.
While it waits, the index of batches grows past its bound, by about 140 bytes a batch. Only the disk limits that.

**What was left.** Bulk that no friend had was given up after an hour, or at such a trim. That ended when [outlines were undone](a-catch-up-fetched-all-before-it-opened.md#undone), and the tests above went with them.
`TestNotesOutlastAFriendsDiskThatIsMissingForLong` now passes.
