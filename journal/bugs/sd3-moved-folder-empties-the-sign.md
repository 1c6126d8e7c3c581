# Moving the folder beside its volume emptied the sign of uncopied mail (SD3)

**Found by** a tester of the day's fixes, on real processes, with `sd3_moved_folder_forgets_that_mail_has_no_copy.py`. [OD2's fix](od2-bound-mount-point.md) caused it.
A later start without the volume made five letters from a blackout `unknown`.

**Cause.** The move looked like a change of disk, so the sign counted as that of another place. The store was the same, the node opened, and it forgot that sign with what it said.

**Fix.** If the store is not suspect and the other sign speaks of uncopied mail, this place's sign is raised before the node starts. It is emptied as usual, once friends know of all.

**Test.** `TestAStoreThatOnlySeemsToHaveMovedKeepsItsSign`.

**Cost.** One small synced write at such a start.

**What is left.** A volume that is copied from the folder's device to a real disk, after a kill in a blackout, looks like an older store that is mounted over newer mail. The node stays closed until `data.unmounted` is deleted, as it does for a plain `data/`.
No fix was tried. `TestANodeOpensOnACopyThatWasMadeAfterAKillInABlackout` is expected to fail, and shows the plain case.
