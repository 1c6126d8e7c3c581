# A slow witness hid a quick one

- **Found by** the search, with seed 1490202678. 1575b623 fails in the same way.
- **How it showed.** A node restarted with its clock set back. A letter's age was then 32 s too low, and 47 s in the shrunk trial, though a friend had stayed on throughout.
- **Cause.** A second friend had been off for the first 45 s of the earlier boot, so its reading was uncertain by that much. The node went by the friend whose span ended first, and took the start of that span.
- **Fix.** Each span begins no earlier than any that overlaps it. A friend that disagrees, as after a sleep, narrows nothing.
- **Test.** That seed, in `TestAgesAreRightAfterALogsClockHasStartedAgain`.
- **Cost.** No format changes. A slow friend that is the only witness is as vague as before, which is a known issue.
