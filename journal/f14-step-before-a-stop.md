# F14 and KB22: a step of the clock failed waiting mail early

- **Found by** the tester `guards`: `clock_step_then_restart_expires_mail.py`.
- **Cause.** An idle node saw a step only at its next event, up to 4 s later. A stop wrote nothing, so the next boot took the step for time spent switched off.
- **Fix.** An orderly stop looks at the clock, and waits up to 1 s for its last write.
- **Test.** `TestAStepOfTheClockIsWrittenBeforeAStop`.
- **Cost.** A stop on a hung disk takes 1 s longer.

## KB22 is left

A node stops at 10:00 by its clock, and starts at 12:00. In one history it was off for two hours. In the other it was off for a second, and its clock was set forward. Its disk and its
clocks are the same in both, and its friends may have been off too. A letter with a deadline of an hour must fail at once in the first, and must not in the second.
The node takes the first, since mail that is hours past its deadline can do harm, and an early failure is at least explicit. A kill or a power cut within 4 s of a step is the same case.
`TestAClockThatIsSetForwardWhileTheNodeIsOffFailsNoMail` shows it.
