# A stop repeated hundreds of forwarded messages

**Found by** a tester (a model): F88, `orderly_stop_repeats_hundreds_of_forwards`.

**How it showed.** A node was stopped as a backlog ended, and its webhook got hundreds of messages twice.

**Cause.** A forward had one acknowledgement under way at a time, and each waits for a friend. What was sent meanwhile was on no disk.

**Fix.** A further acknowledgement begins after 16 such messages, and at a stop, which waits a second for it. Sending still waits for none.

**Test.** `TestASlowAcknowledgementLeavesFewMessagesToRepeat`. `TestAcknowledgementsHoldNothingUpAndNeverPassTheServer` allowed three calls for 50 messages, which pinned the bug. It now allows one more for each 16.

**Cost.** One record for each 16 messages of a backlog.
