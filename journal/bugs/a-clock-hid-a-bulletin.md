# A clock hid a live bulletin

**Seen** by a tester, on real processes: friend_that_stayed_on_mends_no_bulletin, clock_set_right_then_restart_ends_a_bulletin.

**Cause.** After a blackout no age was sure, and the file kept the time of day from before a step.

**Fix.** A friend that stayed on is known by its run. The file is saved at a step and a stop. Taking any lower guess was rejected: one node with no date would revive ended bulletins.

**Test.** `TestOnlyAFriendThatStayedOnMendsAGuess`.

## With no friend that stayed on (KL42, `FAULT_CASE=alone`)

**Histories.** A sender and its friend restart together. They were off for seconds, and the friend's clock is 8 hours fast. Or they were off for 8 hours, and the sender's clock stood still.
Both see the same in each, and the bulletin is live only in the first. For a node that reaches nobody, the second history has a right clock and an outage of 8 hours.

**The first side.** A node showed a bulletin while its sender did, by a new kind of message. In the second history that brought an ended bulletin back at nodes with right clocks, with the age 0. That broke BU4, which the promises excuse only at a node whose own clock is wrong. A clock that stands still is also likelier than one that is hours fast.

**The side now.** Each node goes by its own clock, and that message is gone. But a sender whose program restarted while its system stayed on has not guessed: the system's uptime has counted the gap. If its clock agrees, its ages stay sure, and mend those of others as before. That is the script's case. After a real reboot of both, the friend with the fast clock hides the bulletin, as it did on 9ca07a8.

**The same mistake elsewhere.** A node that had its age from a friend took any lower guess, even after it had seen the bulletin end. It no longer does.

**Rejected.** Any friend's lower guess: routers whose clocks stand still are common, and `ended_bulletin_returns_at_a_node_with_a_right_clock` shows the harm. Believing the uptime of every node: one machine that is frozen and resumed with both clocks stopped would then revive bulletins everywhere. Only a sender's can now, as it could if its program had kept running.

**For tests on processes.** A blackout that is played by restarting a sender on the same kernel, with its clock running on, is no blackout to it. Give it another boot id.

**Tests.** `outage_test.go`. The test that pinned the first side now pins this one. The router of `TestAWitnessKnowsNothingOfAnOutageThatItShared` had the sender's keys, and now has its own.
