# A cancel missed a courier that was no longer named

**Seen** by a tester, on real processes: cancel_misses_a_courier_unnamed_at_a_restart.

**Cause.** A recall went by today's settings, and only a reload withdrew a pouch from a courier that had left them.

**Fix.** A parcel's record lists all that it was handed on to, and its recall goes to those.

**Test.** `TestARecallGoesToACourierThatIsNoLongerNamed`.
