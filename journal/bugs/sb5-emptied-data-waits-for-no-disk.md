# An emptied data/ at the upgrade waits for a disk that never was (SB5)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_with_emptied_data_waits_for_no_disk.py`.

**Cause.** Earlier releases left no sign of a disk, so every empty `data/` was taken for the mount point of one that is late.

**Fix.** A mount point lies under its disk while the node runs, and does not change. So a `data/` that was there at the last write of `data.mark`, and has lost a file since, was emptied.

**The two histories that remain.** The owner has removed `data/` and made it again, or a script makes the mount point at each boot and its disk is late. Opening loses mail in the second, so the node waits, and its status gives the remedy.
It does so too on a file system with no birth times.

**Tests.** `TestAnEmptiedDataAtTheUpgradeWaitsForNoDisk`. `TestADataThatIsMadeAgainAtTheUpgradeWaitsForNoDisk` is expected to fail. **Cost.** None.
