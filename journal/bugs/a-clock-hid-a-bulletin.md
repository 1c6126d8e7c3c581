# A clock hid a live bulletin

**Seen** by a tester, on real processes: friend_that_stayed_on_mends_no_bulletin, clock_set_right_then_restart_ends_a_bulletin.

**Cause.** After a blackout no age was sure, and the file kept the time of day from before a step.

**Fix.** A friend that stayed on is known by its run. The file is saved at a step and a stop. Taking any lower guess was rejected: one node with no date would revive ended bulletins.

**Test.** `TestOnlyAFriendThatStayedOnMendsAGuess`.

## With no friend that stayed on (KL42, `FAULT_CASE=alone`)

**Histories.** A sender and its friend restart together. They were off for seconds, and the friend's clock is 8 hours fast. Or they were off for 8 hours, and the sender's clock stood still.
Both see the same in each, and the bulletin is live only in the first. For a node that reaches nobody, the second history has a right clock and an outage of 8 hours.

**Side.** A missed warning is worse than a late one, so a node shows a bulletin while its sender does. The sender's guess spreads as a new kind of message, which 9ca07a8 skips. It never ends a bulletin, and never takes off counted time.
A sender gives none if its date is implausible or has gone back. A node that is alone goes by its clock, or every long outage would bring old warnings back.

**Rejected.** Any friend's lower guess: routers whose clocks stand still are common, and `ended_bulletin_returns_at_a_node_with_a_right_clock` shows the harm. Senders are few, see what they show, and can withdraw it.

**Cost.** In the second history, an ended bulletin is shown for the rest of its sender's count, also at nodes with right clocks. About 20 bytes for each bulletin and link after a blackout.

**Tests.** `word_test.go` pins both sides. `TestOnlyAFriendThatStayedOnMendsAGuess` had pinned the other side with the sender as the friend, and now uses a home. The router of `TestAWitnessKnowsNothingOfAnOutageThatItShared` had the sender's keys, and now has its own.
