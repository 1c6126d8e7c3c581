# CA3: the repeat of a forgotten alert voids a newer one

**How it showed.** Found by the tester t2-clients, on real processes. A keyed bulletin was repeated after it was forgotten, while another alert was going out, and the node lost its disk. The other alert was `expired` for a name that was up.

**Cause.** `findOvertaken` gave the old letter the place of the repeat, which is after the other alert.

**Fix.** A letter has the earlier of its own place and its alert's.

**Cost.** None.

**Test.** `TestARepeatOfAForgottenAlertCancelsNoOther`.
