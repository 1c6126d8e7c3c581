# Forgotten alerts filled the memory at a start

**Seen** by a tester, on real processes: old_alerts_kill_a_small_router_at_each_start.

**Cause.** Replay held all their bodies.

**Fix.** It drops each at its note. The first form kept its size, so a live alert with the same key could get its empty body; the tests of twin alerts caught that.

**Test.** `TestAStartHoldsNoForgottenAlertInMemory`.
