# A corrected list came after the all-clear

**Seen** by a tester, on real processes: corrected_list_puts_the_warning_after_the_all_clear, corrected_list_keeps_the_old_deadline.

**Cause.** A cancel expired unsent names that the new list wanted, and a failed letter was shared.

**Fix.** Such names are passed on. A list that would share a failed letter is refused.

**Test.** `TestACorrectedListKeepsTheFirstOnesPlace`.

**The first fix was not whole.** Seed 273 of `TestDrawnRollCallsReachAllInOrderAndCountEachLatestAnswer` corrected a list twice, and the third list did not count as the first one's heir. By reading, 16 later alerts would also have had the first forgotten with its place.
Heirs now follow the chain, and the first alert is kept while it holds a place, which can cost a 429 on a small node. `TestAListKeepsItsPlaceThroughTwoCorrectionsAndManyLaterAlerts` shows both.
