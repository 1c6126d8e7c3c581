# A volume that had come to share the folder's device was never missed again (SD1)

**Found by** a tester of the day's fixes, on real processes, with `sd1_volume_on_the_folders_disk_is_never_missed_again.py`. [OD2's fix](od2-bound-mount-point.md) caused it.
A volume was moved from a USB disk to the folder's. A later start without it made five accepted letters `unknown`.

**Cause.** `data.point` still spoke of the old disk, so the volume counted as an empty mount point for good, and the bare `data/` as the same place.

**Fix.** Once the node awaits no disk, as it has opened without it or `data.mounted` has been deleted, the point is noted anew, and the mount counts as the disk. A real disk that comes later is still seen to cover it.
OD2's fix was not undone: its bug takes only a late disk, and no move.

**Test.** `TestAVolumeThatTakesTheDisksPlaceIsMissed`.

**Cost.** One more small write. A node that has opened on a bound empty point has `data.mounted`, where it had `data.unmounted`. In the second between opening and the new note, the old rule still holds.
