# CC1: a cancelled alert's name went from unconfirmed back to pending

**Found by** the tester `t-clients`, on real processes, by correcting a list as the guide says. [LB10's fix](lb10-alert-and-letter-disagree.md) caused it.

**Cause.** An alert showed a letter's own state while its outcome waited for a copy. A letter that another alert still wants is pending then.

**Fix.** It does so only if that outcome was written before the alert ended.

**Test.** `TestACancelledAlertsSharedLetterIsNotPendingAgain`. **Cost.** None.
