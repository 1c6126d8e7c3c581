# A second damage went unnoticed (F4)

**Found by** the tester `disks`, with `second_damage_goes_unnoticed.py`. After one passing read error, a flipped bit took 25 of 600 unread letters with no word.

**Cause.** A head noted how many records were lost, and any smaller loss passed as that one.

**Fix.** The head has a digest of which records are lost. Any other set of holes is damage.

**Test.** `TestALossThatHasPassedExcusesNoOther`.

**Cost.** One more catch-up if some holes heal while others stay, and at the upgrade of a store of format 2 that has holes, since its count cannot say which.
The tester `t-fix-store` showed that (Z3, `upgrade_closes_a_node_that_had_healed.py`). A store with its old gap, and one whose gap has healed while as many other records were lost,
have the same count. Trusting it would lose mail with no word in the second, so the first waits. `TestALossThatAReleaseHadNotedIsNoNews` shows the wait.
