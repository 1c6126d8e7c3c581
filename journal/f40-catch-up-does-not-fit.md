# A catch-up filled its disk, or idled (F40)

**Found by** the tester `disks`, with three scripts, which now hold.

| Cause | Fix | Test |
|---|---|---|
| It fetched what a friend that had been away still held below the floor. | If all might not fit, it first hears every friend, puts off what lies below their floors, and leaves that out once a whole trim is seen to replace it. | `TestACatchUpFetchesNothingReplacedOntoASmallDisk` |
| Friends refilled the empty disk meanwhile. | Their room leaves out what is still to be fetched. | `TestFriendsCopiesLeaveRoomForACatchUp` |
| Two holders each left the rest to the other, for 500 ms at a time. | A friend that runs out of requests has all shared out again. | `TestFriendsThatLeaveBatchesToEachOtherDoNotIdle` |

On real processes 17 MB of short letters came back in 1.4 s, where the tester saw 42 s.

**Cost.** An answer has the keeper's floor.

**Still open.** A closed log drops nothing, so an old `data/` takes room beside what is fetched. Emptying it helps. `TestACatchUpFitsBesideTheOldMailOnItsDisk` is expected to fail.
