# A catch-up filled its disk, or idled (F40)

**Found by** the tester `disks`, with three scripts, which now hold.

| Cause | Fix | Test |
|---|---|---|
| It fetched what a friend that had been away still held below the floor. | If all might not fit, it first hears every friend, puts off what lies below their floors, and leaves that out once a whole trim is seen to replace it. | `TestACatchUpFetchesNothingReplacedOntoASmallDisk` |
| Friends refilled the empty disk meanwhile. | Their room leaves out what is still to be fetched. | `TestFriendsCopiesLeaveRoomForACatchUp` |
| Two holders each left the rest to the other, for 500 ms at a time. | A friend that runs out of requests has all shared out again. | `TestFriendsThatLeaveBatchesToEachOtherDoNotIdle` |

On real processes 17 MB of short letters came back in 1.4 s, where the tester saw 42 s.

**Cost.** An answer has the keeper's floor.

**An old `data/` took room beside what was fetched,** since a closed log dropped nothing. If room is short, it now drops its oldest batches (`maillog/obsolete.go`). Every friend must have answered with no doubt, the batches must have been Safe and lie below a friend's floor, and friends must list all the rest. Tests: `internal/node/old_disks_test.go`. In doubt the old mail may be all that is left, so it stays, and the node waits for room.
