# A late disk of the first version was opened without its conversion (SB6)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_late_mount_skips_the_conversion.py`. The node could not write until the mount. It then made a new store beside `store-1.db`, and called five saved letters `unknown` until a restart.

**Cause.** The check that the place is still the one that was surveyed looked only for segments.

**Fix.** A store of format 1 that has turned up there counts too, so the node boots again and converts it.

**Test.** `TestNoStoreIsMadeBesideOneOfFormat1ThatIsMountedLate`. **Cost.** None.
