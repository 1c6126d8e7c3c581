# An empty mount point that was bound to data/ passed for the disk (OD2)

**Found by** an operator's tester, on real processes, with `od2_bound_mount_point_passes_for_the_disk.py`. A node opened without its late disk, and five letters from a blackout ended `unknown`.

**Cause.** Any mount at `data/` counted as the disk. [`data.point`](oc1-disk-behind-a-link.md) was kept only for a link.

**Fix.** It is kept for a mount at `data/` too. A `data/` that had a device of its own, and now has the folder's, lacks its disk. The note counts only at the path where it was made.

**Tests.** `TestAnEmptyMountPointThatIsBoundToDataIsNoDisk`, `TestAFolderThatIsMovedWithItsDiskMissesNothing`.

**Cost.** A `data/` that is moved between a disk and a bind mount of the folder's own device, after a kill, may ask for a sign to be deleted. The fix also caused [SD1](sd1-stale-point.md) and [SD3](sd3-moved-folder-empties-the-sign.md).

**What is left.** An empty point on a third device looks like the new disk that the guide says to mount when the old one is gone, and the node must open on that. At the first start after an upgrade there is no note yet.
The mount's root in `/proc/self/mountinfo` might tell most of the first kind, and was not tried. `TestAnEmptyMountPointOfAThirdDiskThatIsBoundToDataIsNoDisk` is expected to fail.
