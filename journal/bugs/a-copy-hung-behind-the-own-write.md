# A friend's copy counted as hung while it waited for the node's own write

**Found by** a tester, on a hub whose syncs `strace` delayed by 5 s: 25 of 33 letters had one copy, and 11 took over 30 s. Version 0.7 had neither.

**Cause.** Writes [share their syncs](../one-commit-for-all.md), so one waits for the commit under way. Its 15 s began again when an earlier friend's write ended, but not when the node's own did.

**Fix.** They do for that too. In two runs all letters had two copies, and took 29 s at most.

**Test.** `TestAFriendsCopyIsNotHungForTheTimeThatItWaitedForTheNodesOwnWrite`.

**Still open.** With 6.5 s, 19 of 33 had one copy. Two commits then take 26 s, and the owner calls a friend silent after 20. Where syncs overlap freely, 0.7 waited for no other commit.
