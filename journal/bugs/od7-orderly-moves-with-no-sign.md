# Two orderly moves made mail unknown where the sign of the stop does not work (OD7)

**Found by** an operator's tester, on real processes, with `od7_two_orderly_moves_make_mail_unknown.py`. It is a rest of [OC6](oc6-two-late-disks.md). Five letters that never left ended as `unknown`.

**Cause.** `data.stopped` counts only with a birth time, which overlayfs and ext4 with small inodes do not give. A full disk does not take the file.

**Not fixed, and not tried.** Without a birth time, a sign that is put back with an old copy can get the same inode, and would vouch for that copy. On a full disk the sign could be written over the mark's own blocks.
The known issue now names these cases, and advises only to move one node at a time.

**Test.** `TestACopyIsWholeAfterAStopOnAFullDisk` is expected to fail.
