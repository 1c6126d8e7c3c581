# CA5: after a step of the clock a list is said to have ended

**How it showed.** Found by the tester t2-clients, on real processes. The clock was set 2 h forward between two runs. The second said that the alert was over, with 59 minutes left, and a third sent it twice.

**Cause.** `until` was fixed at the start by the time of day, and the deadline runs on the log's clock.

**Fix.** The API moves `at` and `until` when they are over 30 s from what the log's clock says.

**Cost.** None. An alert that was lost as well is still judged by the time of its run's file.

**Test.** `TestAnAlertsDeadlineMovesWithAStepOfTheClock`.
