# A running node dropped its friends after `init` had made its settings anew (F36)

**Found by** the tester `t-operator`, as a lead. After voltmesh.toml was lost and `init` was run again, the first `friend add` gave the running node a list of one,
and it erased the other friends' copies.

**Cause.** A reload could not tell new, empty settings from ones whose friends had been removed.

**Fix.** `init` leaves the sign `settings-lost` if the node is running, and asks it to reload. A reload that finds the sign first writes the missing friends back.

**Considered.** Refusing `init` while the node runs. Stopping it would throw away the only list of its friends.

**Test.** `TestARunningNodeKeepsItsFriendsWhenItsSettingsAreLost` (real processes).

**Cost.** None. Comments and `copies_mib` are not brought back.
