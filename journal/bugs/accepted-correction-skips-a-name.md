# A corrected list was accepted, and a home that was on never got the alert

**Found by** a tester, on real processes (`accepted_correction_never_reaches_a_name.py`). The name was `expired` with a day to go.

**Cause.** A key has one letter to a name, so a list that meets a failed one must be refused. Three ways led past that check:

1. It looked only at remembered alerts, but a letter outlives its alert.
2. It spared a cancelled alert after any catch-up, as the list might repeat a lost correction.
3. A list that was corrected back counted as a repeat of the cancelled alert.

**Fix.** The check also asks the outbox, unless a trace shows that the list is a plain repeat. It spares only what is older than a catch-up that was blind or in doubt. A repeat of an alert that has ended and failed is refused while its correction goes on.

**Tests.** `TestAForgottenAlertsFailedLetterRefusesAChangedListButNoRepeat`, `TestAWholeCatchUpLetsNoCorrectedListSkipAName` and `TestAListCannotBeCorrectedBackToACancelledOne`.

**Still open** after a blind or doubtful catch-up (the script's case `blind`). To refuse there too would keep a lost alert from being started again with its key once any of its letters has failed, and a new key gives it twice to the others. `TestALostAlertCanBeStartedAgainThoughItsLetterHasFailed` holds that side. A first version went by the era, which a blind catch-up does not end though it can lose an alert.

**Cost.** One more look-up for each name of a list with a client's key, and two if the list is long. A repeat of a forgotten alert that has failed for a name is refused if its names are in another order, or its trace is gone.
