# An emptied data/ at the upgrade waits for a disk that never was (SB5)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_with_emptied_data_waits_for_no_disk.py`.

**The two histories.** In one the owner has emptied `data/`. In the other a disk that `/etc/fstab` does not list is late, and has mail from a blackout. Earlier releases left no sign, so the folder is the same.
Opening loses mail in the second, so the node waits, and its status gives the remedy.

**Test.** `TestAnEmptiedDataAtTheUpgradeWaitsForNoDisk` is expected to fail.
