# The advice for a hidden data/ went round (SB8)

**Found by** the tester `t3-fix-store`, on real processes, with `hidden_data_advice_goes_round.py`. A node had run once without its disk, and then gave up a dead friend. It asked to be run without the disk for a minute, and after that asked again.

**Cause.** Any doubt makes it wait for the other place, and a friend that is given up is a doubt at each catch-up.

**Change.** The status now says to delete `data.unmounted` if that advice has been followed. The wait stays, as the dead friend may have had the only other copy. The script follows only the first advice, and still fails.

**Test.** `TestGivingUpAFriendOpensANodeWhoseMountHidesNothing` is expected to fail.
