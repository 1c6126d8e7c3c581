# Forgotten alerts filled the memory at a start

**Seen** by a tester, on real processes: old_alerts_kill_a_small_router_at_each_start.

**Cause.** Replay held all their bodies.

**Fix.** It drops each at its note.

**Test.** `TestAStartHoldsNoForgottenAlertInMemory`.
