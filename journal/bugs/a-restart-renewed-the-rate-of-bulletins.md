# A restart renewed the rate of bulletins

**Seen** by a tester, on real processes: the set-up of restored_sender_numbers_a_bulletin_too_low.

**Cause.** What a sender had spent of its rate was only in memory.

**Fix.** The file of bulletins has it, and time spent off counts. That script now makes each restart look 11 minutes long, and checks the same.

**Test.** `TestARestartDoesNotRenewTheRate`.
