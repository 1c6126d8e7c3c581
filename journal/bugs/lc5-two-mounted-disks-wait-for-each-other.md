# LC5: two friends whose disks were mounted again waited for each other

**Found by** the tester `t2-log`, on real processes. [OC8's fix](oc8-a-friends-late-disk.md) caused it.

**Cause.** The keeper was also silent while the disk was there and hid the folder's own `data/`.

**Fix.** It is silent only while the disk is absent. The two nodes still stay closed, as before that fix, and now say again what to do.

**Test.** `TestTwoFriendsWhoseDisksAreBackDoNotBlameEachOther`, on real processes, fails without the fix.

**Still open.** Each hidden `data/` may have the other's last copies, and a sign notes only where the own log ends. So neither can tell that nothing is lost. No fix was tried.
`TestTwoFriendsThatEachRanWithoutTheirDisksOpenWithThem` is expected to fail.
