# A small Btrfs disk that mail had filled still took no urgent mail, and then no acknowledgement (OD5)

**Found by** an operator's tester, on real processes, with `od5_full_btrfs_still_wedges.py`. It is the rest of [OC5](oc5-full-btrfs-frees-nothing.md).

**Cause.** At 32 MiB Btrfs refused a write, and the truncation that undoes it, while it showed about 1.7 MB as free. That is more than the room for urgent mail, so ordinary mail ran into the wall, and each failure broke the store and spent more of the reserve.

**Fix.** On a file system that copies on write, the last 3 MiB that it shows do not count as free. The script held in 4 of 4 runs.

**Test.** `TestASmallBtrfsDiskThatMailHasFilledHasRoomForUrgentMail`, which needs a loop device.

**Cost.** 3 MiB less for mail on Btrfs, bcachefs, NILFS and ZFS. The margin is measured only on Btrfs, and does not apply to a quota.
