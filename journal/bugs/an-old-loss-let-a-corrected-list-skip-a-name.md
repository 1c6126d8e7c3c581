# An old loss let a corrected list skip a name

**Found by** a tester, with `old_loss_lets_a_corrected_list_skip_a_name`. The list got 202, though its letter to one name had failed with the cancelled alert.

**Cause.** The refusal of such a list was waived after any lost disk, since the request might repeat a lost alert.

**Fix.** It is waived only if the loss came after the cancelled alert began. The name then shows as failed.

**Test.** `TestAnOldLossLetsNoCorrectedListSkipAName`.
The set-up of `TestAThirdTryKeepsItsOutcomeWhenTheFirstTurnsUp` had such a list accepted. Its tries now share only the name that it judges.
