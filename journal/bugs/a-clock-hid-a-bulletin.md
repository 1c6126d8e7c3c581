# A clock hid a live bulletin

**Seen** by a tester, on real processes: friend_that_stayed_on_mends_no_bulletin, clock_set_right_then_restart_ends_a_bulletin.

**Cause.** After a blackout no age was sure, and the file kept the time of day from before a step.

**Fix.** A friend that stayed on is known by its run. The file is saved at a step and a stop. Taking any lower guess was rejected: one node with no date would revive ended bulletins.

**Test.** `TestOnlyAFriendThatStayedOnMendsAGuess`.
