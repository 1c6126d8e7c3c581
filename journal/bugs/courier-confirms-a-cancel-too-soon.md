# The sender named no courier, and a cancelled letter then arrived (F149)

**Found by** testers, on real processes, in three ways.

**Cause.** A courier confirmed a withdrawal whenever its slot was empty in memory. The record of that might not be synced. The pouch might be at a friend of a half-open courier. Or it might be at a second courier that was off.

**Fix.** A repeat waits for the last such record. A half-open courier stores the withdrawal, keeps that through trims, and confirms it only once whole. A courier that still owes a recall says so, and stays named.
A sender's answer to a repeated receipt was also suspected. It already waits for every outcome that is not yet shown, as `TestACouriersRepeatedReceiptWaitsForItsOutcomeToo` confirms.

**Tests.** `TestARepeatedWithdrawalIsAcceptedOnlyOnceTheFirstIsSynced`, `TestAHalfOpenCourierHeedsAWithdrawalButDoesNotConfirmIt` and `TestACourierIsNamedUntilThoseThatGotACancelledLetterFromItHaveHeard`. `TestACancelReachesCouriersThatWereOffThoughAllRestart` had waited for the wrong answer, and now wants the right one.

**Cost.** A failed carried letter can stay `unconfirmed` while its courier is half open, or a courier that this names is off.
