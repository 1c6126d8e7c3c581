# Two copies of one node took turns, and nobody noticed

**Found by** `TestACloneIsReported`, once, on a busy machine. Each copy caught up every 11 s, three times or more, and most of those times in doubt.

**Cause,** from the logs and the code. A node stops as cloned only on a friend's proof while it is open. Here a destination's answer closed it first each time, and a catch-up makes no such check.

**Not fixed, and not tried.** A catch-up could stop on a term that a friend has got since it stored this boot's, and that this boot did not propose.

**Test.** That case is marked as a known issue. It passes on most runs.
