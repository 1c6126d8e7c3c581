# A friend's late answer timed a restart only vaguely

**Found by** the search. In seed 1280200949 an age was 70 s too low. In 1280201238 a letter seemed up to 61 s old when it was 46, and so was `unknown` for a loss that came before it (F72).

**Cause.** A friend's clock counted as read at any time since the session began. That included the time in which the friend had no link and was not asked. A catch-up does ask all the while, and kept the vague reading.

**Both are open,** and both seeds are expected to fail. Each has a fix that makes it pass:

| Seed | Fix | Seed of `TestAgesAreRightOnSharedMedia` that then fails |
|---|---|---|
| 1280200949 | A reading counts from when the question first left. | 830027 |
| 1280201238 | A catch-up asks once more if a friend that stayed on took over 5 s longer than its link explains. | 830004 |

Those failures are loud links, which is the open issue of control traffic on shared channels. Small changes of timing have moved it between seeds before. In 830004 the links were quiet 100 s later.
So the fixes wait for that one. The second was on main from 07ef3959, and was taken out.
