# OC11: a node that was restored at a new address dialled its friend's old key for good

**Found by** the tester `t-operator`, on real processes. The status advised giving that friend up.

**Cause.** The friend's new keys showed their notice only at the old address, and could not check a dial that was stamped for the old ones.

**Fix.** A node that is behind also signs its repeated dials, and new keys answer those with their notice. To answer any dial with a friend's ID would have been shorter, but a stranger must get no reply.

**Test.** `TestANodeThatIsRestoredElsewhereLearnsItsFriendsNewKeys`. **Cost.** 64 bytes and a signature for each such dial.
