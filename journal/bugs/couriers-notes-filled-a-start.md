# Couriers' notes filled the memory at a start

**Seen** by a tester, on real processes: couriers_notes_kill_a_small_router_at_each_start.

**Cause.** Replay held every note of a letter's stage, also of those that had long settled.

**Fix.** Each time that they double, it drops those whose letter has an outcome, and all but each name's latest holders.

**Test.** `TestAStartHoldsFewDeadNotesInMemory` for the holders, and the script for the stages.
