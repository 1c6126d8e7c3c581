# U7: an age left out the way to a node that restarts

- **Found by** a storm with ordinary faults, which had ages that were 2 and 7 s too low, and then `age_leaves_out_the_wait_for_a_restart.py`. A letter is on its way as a relay pauses, and its destination is off for 20 s.
  It arrived with an `age_s` of 10, 33 s after it was accepted. (T7)
- **Cause.** The way was timed on the age of the destination's era, which does not run on through a restart. The way then counted as nothing.
- **Fix.** Answers give a clock of their own, which starts at random with each boot. A piece that names a reading of another boot counts as a query, so it is sent again with its true age.
  The special cases for an era's age that leaps or begins anew are gone.
- **Test.** `TestAnAgeCountsTheTimeOnTheWayToANodeThatRestarts`.
- **Cost.** 9 bytes in the answer to each question, and in one other every 20 s, which 843aa44 skips. A piece that is in flight as its destination restarts takes one more round trip. Mail to or from 843aa44 leaves out its time on the way.
- **Not taken.** The log's clock runs on through a restart, but only as far as the time of day can be believed.
