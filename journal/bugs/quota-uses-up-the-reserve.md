# A quota let ordinary mail use up the reserve

**Found by** reading `store/space.go`, and shown on real processes, over a FUSE file system that gives EDQUOT at 12 MiB. The kernel at hand had no quotas of its own.
The node took 207 letters. After that every acknowledgement got 507 for the 15 s that it was tried, so no room came back.

**Cause.** `statfs` does not show a user's quota. The node saw free space, and each write that failed was given more of the reserve.

**Fix.** While EDQUOT keeps the reserve from growing back, free space counts as none. The node then took 139 letters, and acknowledging freed them.

**The room for urgent mail** is the last 1 MiB of free space, and was gone by the time that the quota showed. Now the store looks ahead: after each segment of growth the reserve takes five more, and gives them back unless a quota stopped it.
Holding that room always was turned down, as it would cost every node 1 MiB, and on a full disk take the page's last room. Asking the kernel with `quotactl` could not be tested here, and misses NFS and FUSE.
A file system with no `fallocate` is not probed, since that would write five times what the store grows by. Only the tests' pretended quota has played this part.

**Tests.** `TestTheReserveOutlastsAQuota`, `TestRoomForUrgentMailOutlastsAQuota`. **Cost.** Five allocations and truncations, in the background, for each 256 KiB by which the store grows.
