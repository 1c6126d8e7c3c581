# On a full Btrfs disk the reserve was never used (V2)

**Found by** the tester `t-fix-disks`, with `full_btrfs_cannot_be_emptied`. It came with F37's fix, and 843aa44 does not have it.

**How it showed.** Another program filled the disk. Every acknowledgement and offer got 507 for the 200 s that they were tried, while the reserve was nearly whole.

**Cause.** Btrfs shows freed blocks late. `give` took that for a disk that root has filled, so the store freed no more and wrote only where it had blocks.
But Btrfs copies on write, so that needs free blocks too.

**Fix.** The store never hoards on a file system that copies on write. It lends more and more of the reserve, as 843aa44 did.

**Test.** `TestTheReserveIsUsedOnAFullBtrfsDisk` failed 3 of 3 times without the fix, and passed 18 of 18 with it. It needs root, btrfs-progs and a kernel
with Btrfs, and is skipped without them, also in CI. So is the tester's `TestSmallWritesGoOnOnAFullBtrfsDisk`.
The script holds on real processes, at 128 MiB and 1 GiB, and all waiting letters are delivered.
`reserve_is_useless_when_root_fills_ext4` and `full_disk_small_ack_frees_nothing` still hold.

**Cost and limits.** The file system is known by its type. Only Btrfs was run, not ZFS, bcachefs, NILFS or macOS. One that lies behind NFS, FUSE or an overlay
is not recognised. On those that are, a program that keeps taking every freed block can use up the reserve, as it could in 843aa44.

**Considered.** Lending on whenever a write fails during hoarding would need no list. But on ext4 it would give the whole reserve to root.
