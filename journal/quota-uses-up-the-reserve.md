# A quota let ordinary mail use up the reserve

**Found by** reading `store/space.go`, and shown on real processes, over a FUSE file system that gives EDQUOT at 12 MiB. The kernel at hand had no quotas of its own.
The node took 207 letters. After that every acknowledgement got 507 for the 15 s that it was tried, so no room came back.

**Cause.** `statfs` does not show a user's quota. The node saw free space, and each write that failed was given more of the reserve.

**Fix.** While EDQUOT keeps the reserve from growing back, free space counts as none. The node then took 139 letters, and acknowledging freed them.

**What is left.** The last 1 MiB, which is kept for urgent mail, is free space and no part of the reserve. It is gone by the time that the quota shows.
Holding it in the reserve too would cure that. It was not tried, as every rule on room counts from the reserve's size.

**Tests.** `TestTheReserveOutlastsAQuota`. `TestRoomForUrgentMailOutlastsAQuota` is expected to fail. **Cost.** None without a quota.
