# A friend's late answer timed a restart only vaguely

**Found by** the search. In seed 1280200949 an age was 70 s too low. In 1280201238 a letter seemed up to 61 s old when it was 46, and so was `unknown` for a loss that came before it (F72).

**Cause.** A friend's clock counted as read at any time since the session began. That included the time in which the friend had no link and was not asked. A catch-up does ask all the while, and kept the vague reading.

**Fix.** A reading counts from when the question first left. A catch-up that is still asking asks once more if a friend that stayed on took over 5 s longer than its link explains.

**Tests.** Both seeds are in `TestSeedsOfEachAimThatOnceFailed`.

**Cost.** Such a catch-up waits for one more answer from that friend.

**Held back.** Each fix at first made a pinned survey seed end with loud links, which was [another bug](ka60-lengths-fell-minutes-late.md).
