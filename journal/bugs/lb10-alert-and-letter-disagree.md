# LB10: a cancelled alert called a letter unconfirmed whose id said pending

**Found by** the tester `t3-fix-mail`, on real processes. That lasted about 2 s.

**Cause.** The letter had an outcome that was waiting for its copy, so the cancel did not touch it.

**Fix.** The alert then shows the letter's own state.

**Test.** `TestACancelledAlertAgreesWithItsLetters`.
