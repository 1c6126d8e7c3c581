# A batch let "all clear" pass "evacuate" after a 503 (F139)

**Found by** a tester, on real processes.

**Cause.** A batch refused later offers to a name only after a 429.

**Fix.** It does so after a 503 too.

**Tests.** `TestABatchTakesNoLaterMailToANameAfterAKeyThatWaits`.
