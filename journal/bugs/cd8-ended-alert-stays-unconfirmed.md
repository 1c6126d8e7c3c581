# CD8: after a lost disk, a name that was on stayed unconfirmed behind the rest of its alert

**Found by** a tester, on real processes: for a minute, behind 30,000 names at 400 kbit/s.

**Cause.** An alert that has outlived a disk writes a cancelled letter for each unsent name, in the order of its list and at the pace of the friends' copies.

**Not fixed, and not tried.** Names that are found could go first, but that needs a look-up of them all.

**Test.** `TestANameThatIsOnExpiresInTimeThoughItsLongAlertOutlivedADisk` is expected to fail.
