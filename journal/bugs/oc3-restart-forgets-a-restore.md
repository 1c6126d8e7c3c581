# OC3: a restored node that was restarted at once never listened for newer friends

**Found by** an operator's tester, on real processes, with `oc3_restart_after_restore_skips_newer_friend.py`. After `restore` the node ran for 1 s, and was started again. It opened with an empty inbox,
and a waiting letter ended `unknown`, though the friend that had both was calling. (K1, K3)

**Cause.** The store removes the sign of a restore at its first start. The log wrote down that it was behind, and not how that began.

**Fix.** The store keeps that until the log is first written, and the state until the new term is. That also ends the rest of [MB3](mb3-removed-friend-linked.md).

**Test.** `TestARestoredNodeThatRestartsStillListensForANewerFriend` and `TestARestoreWithNoDataIsRememberedUntilTheLogIsWritten` failed before, and the script holds.

**Cost.** Two bytes in the state of a node that is behind. Each start in that catch-up listens for 12 s.

**A new bug of this fix.** A restored node with no store logged that it was damaged. `TestARestoredNodeWithNoStoreIsNotCalledDamaged` shows that.
