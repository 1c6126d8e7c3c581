# U7: an age leaves out the way to a node that restarts

**How it showed.** A storm with ordinary faults had ages that were 2 and 7 s too low. By hand: a letter is on its way as a relay pauses, and its destination is off for 20 s.
It arrives with an `age_s` of 10, 33 s after it was accepted. (T7)

**Cause.** The way is timed on the age of the destination's era (inbox/answer.go, `onTheWay`), which does not run on through a restart. The way then counts as nothing.

**Test.** `TestAnAgeCountsTheTimeOnTheWayToANodeThatRestarts`. The bug is open.
