# A catch-up took the only holder off the list (R7)

**Found by** the tester `t-record`. A second lost disk soon after a restore took mail that lay at a friend in reach.

**Cause.** The new term went out with the settings' list of friends, which lacked one that the catch-up had found.

**Fix.** Such a friend stays on the list like any former one, until others hold its batches.

**Test.** `TestAFriendThatACatchUpFoundStaysOnTheListWhileItAloneHoldsMail`. The script holds. It cost nothing.
