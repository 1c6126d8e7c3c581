# A clock hid a live bulletin

**Seen** by a tester, on real processes: friend_that_stayed_on_mends_no_bulletin, clock_set_right_then_restart_ends_a_bulletin.

**Cause.** After a blackout no age was sure, and the file kept the time of day from before a step.

**Fix.** A friend that stayed on is known by its run. The file is saved at a step and a stop. Taking any lower guess was rejected: one node with no date would revive ended bulletins.

**Test.** `TestOnlyAFriendThatStayedOnMendsAGuess`.

**Left** (`FAULT_CASE=alone`, KL42). Two friends restart together. In one history they were off for seconds, and the first one's clock is 8 hours fast. In the other they were off for 8 hours, and the second one's clock stood still.
Both see the same in each, and the bulletin is live only in the first. Each node goes by its own clock, so a wrong one can still hide it.
