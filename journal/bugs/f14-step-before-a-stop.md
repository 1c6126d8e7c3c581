# F14 and KB22: a step of the clock failed waiting mail early

- **Found by** the tester `guards`: `clock_step_then_restart_expires_mail.py`.
- **Cause.** An idle node saw a step only at its next event, up to 4 s later. A stop wrote nothing, so the next boot took the step for time spent switched off.
- **Fix.** An orderly stop looks at the clock, and waits up to 1 s for its last write.
- **Test.** `TestAStepOfTheClockIsWrittenBeforeAStop`.
- **Cost.** A stop on a hung disk takes 1 s longer.

A kill or a power cut within 4 s of a step is the same as [a step while the node is off](kb22-clock-set-forward.md).
