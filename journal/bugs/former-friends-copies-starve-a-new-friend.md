# A former friend's copies leave a new friend no room

**Found by** a tester: `former_friends_copies_starve_a_new_friend`. 9 of 20 photos stayed `pending`. It is a regression of 727047f3.

**Cause.** A new friend gets what other shelves leave. A friend trims when its share shrinks, but a former one never does.

**Fix.** Friends share half of the space that former friends' shelves leave, up to `copies_mib`. Erasing those shelves sooner could take a last copy.

**Test.** `TestAFormerFriendsShelfLeavesRoomForANewFriend`.

**Cost.** For 30 days, all copies together can exceed `copies_mib`, and half of the disk.
