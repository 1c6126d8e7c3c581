# A witness revived an ended bulletin

**Seen** by a tester, on real processes: ended_bulletin_returns_at_a_node_with_a_right_clock. The fix of F95 caused it.

**Cause.** A friend that had stayed on through one restart was believed about all earlier outages too.

**Fix.** Each run that a node has met keeps the time off that was guessed since. A witness can take no more than that off a guess.

**Test.** `TestAWitnessKnowsNothingOfAnOutageThatItShared`.
