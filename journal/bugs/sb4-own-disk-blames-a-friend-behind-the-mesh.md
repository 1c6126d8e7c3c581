# A catch-up that its own disk had stopped blamed a friend with no link (SB4)

**Found by** the tester `t3-fix-store`, on real processes, with `full_disk_blames_a_friend_behind_the_mesh.py`. The friend was in reach through the mesh. It was called silent, and giving it up lost unread mail.

**Cause.** [OB3's rule](ob3-own-disk-blames-friends.md) spared only friends whose link was up.

**Fix.** While the disk takes no writes, no friend is listed or can be given up.

**Test.** `TestACatchUpThatItsOwnDiskStopsBlamesNoFriendThatHasNoLink`. **Cost.** A friend that is truly gone can be given up only once the disk is mended.
