# KA7: a second catch-up made an era look young

**Found by** the fault search, seed 1995002896. A letter that never left was `unknown`, though it was offered 8 s after its destination's era began.

**Cause.** A friend that had been given up came back, so the destination caught up again, within the era. That set the log's age to zero. The era's age is noted only with a friend's clock, and none had answered before.

**Wrong guess.** That the sender's friend had failed to time the letter.

**Fix.** The guard remembers since when this boot has been in its era.

**Test.** That seed, in `TestSeedsOfEachAimThatOnceFailed`.

**Left.** A restart after both catch-ups, and before any note, still forgets the time between them.
