# OC4: under a quota, one friend's copies take all of it

**Found by** the tester `t-operator`, on real processes, with a Btrfs quota and with a FUSE disk. The node's own mail then got 507.

**Cause.** Friends share half of what `statfs` shows, and the store finds a quota only 1 MiB before it.

**Not fixed, and not tried.** The store could allocate one and a half times its size for a moment, each time that it has grown by a quarter. But every node would pay for that: on tmpfs in memory, and on FAT by writing it all.
`quotactl` would cost nothing, but misses Btrfs, NFS and FUSE, and the kernel at hand has no quotas to test it on.

**Test.** `TestFriendsSharesGoByTheQuota` is expected to fail.
