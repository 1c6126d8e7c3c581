# N1: a new letter expired at once, after two lost disks and a slow clock

- **Found by** seed 7002220 of the search.
- **Cause.** The only friend could not write, so it kept the first catch-up's term in memory, and a restart took that. It still called its copy whole. So the second catch-up went by the node's own clock alone, which had gone back, and made a lower term. Its first letter was numbered below what the destination had been told to forget.
- **Fix.** A friend that is not [steady](../orphans.md) gives its time of day, and that counts unless some friend is both whole and steady. `TestASlowClockFailsNoLetterAfterAFriendHasForgottenATerm` failed before.
- **A wrong guess.** The seed passed, but by luck. It also sets the friend's clock back to 1970, and failed again once timing moved.
- **What is left.** With every record of the term gone and every clock behind, that is the limit of [F12](f12-slow-clock.md): the same disks and clocks would be seen at a first loss on that earlier day. The judge excuses it only then.
