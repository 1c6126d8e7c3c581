# Two copies of one node took turns, and nobody noticed

**Found by** `TestACloneIsReported`, once, on a busy machine. Each copy caught up every 11 s, three times or more, and most of those times in doubt.

**Cause.** A node stopped as cloned only on a friend's proof while it was open. Here a destination's answer closed it first each time, and a catch-up made no such check.

**Fix.** A catch-up stops if a friend that has already answered this boot, and has not restarted, shows a sealed term above all that this boot has proposed or been shown (`maillog/talk.go`).
Only another process with the key can have given it that. The bound is the node's and not one for each friend, so that of two copies which catch up at once only the one with the lower term stops.

**Test.** `TestCopiesThatTakeTurnsCatchingUpAreNoticed`, which has no race. `TestACloneIsReported/clinic` is enforced again.

**Cost.** None. One copy still catches up once before the other stops.
