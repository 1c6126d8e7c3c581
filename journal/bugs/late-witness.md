# A clock failed mail just before its witness answered

**Found by** a tester, with `late_witness_lets_a_clock_expire_mail`: a letter failed 65 s into its 30 minutes.

**Cause.** A start ended 2 s after any friend's answer, even one that had restarted too, and the clock was checked only then.

**Fix.** If only the time off would fail a letter, or the node has no date, and no friend has timed that, the mailbox opens once all friends have answered, or 10 s after the start.

At first the log's replay ended before that wait. The log could then trim for users that were not open, and calls that waited panicked for lack of a cause. `storm_and_check` showed the panics.

**Test.** `TestAStartWaitsForASlowWitnessBeforeItsClockFailsMail`.

**Cost.** Such a start can take 10 s, as one with no friend in reach does. A courier's pouches cause no such wait.
