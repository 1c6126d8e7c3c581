# At the upgrade from 843aa44, an older alert could follow a later one

**Found by** CI's report that the expected failure of [Z6](z6-passed-alert-at-the-upgrade.md) had begun to pass. Two of a tester's 48 random upgrades had a reordering, which was not traced.

**Cause.** [CA3's fix](ca3-repeat-voids-a-newer-alert.md) gave a letter its own place if that is before its alert's. Every letter of an imported alert is, so none seemed to have passed an older alert. Only the expected failure played that case.

**Fix.** Such a letter has its alert's place.

**Test.** `TestAnOldAlertThatWasPassedDoesNotArriveLast`.
