# Y9: `delivered` became `unknown`

**Found by** the tester `t-fix-copies`, on real processes, in the first fixes of F1 to F6.

**Cause.** The guard against that knew only of full friends, and only in one boot.

**Fix.** A destination may forget a verdict only once the outcome has a copy.

**Test.** `TestADestinationKeepsAVerdictUntilItsOutcomeHasACopy`.

**Cost.** A destination keeps up to 100,000 verdicts for a sender whose friends are full.

**A backlog's mark.** Seed 73001491 of `search --aim history` showed Y9's cause once more: a mark stood in for 200 KB on links of 10 Mbit/s, and a lost disk then made a letter that was under way `unknown`. A link of known rate now goes by time alone (`TestNoMarkStandsInForABacklogThatAFastLinkSoonCarries`). On a thin link, or one of unknown rate, that window stays, as it does with full friends.
