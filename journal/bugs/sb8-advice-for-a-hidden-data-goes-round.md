# The advice for a hidden data/ went round (SB8)

**Found by** the tester `t3-fix-store`, on real processes, with `hidden_data_advice_goes_round.py`. A node had run once without its disk, and then gave up a dead friend. It asked to be run without the disk for a minute, and after that asked again.

**Cause.** Any doubt makes it wait for the other place, and a friend that is given up is a doubt at each catch-up.

**Fix.** An orderly stop writes into the sign where the log ends, if friends know of all. A catch-up on the other place that finds everything up to there does not wait, whatever else it doubts. The next run on that place empties the sign again.

**Tests.** `TestAMountThatHidesNothingLetsANodeOpenWithAFriendGivenUp` failed before, on real processes. `TestGivingUpAFriendOpensANodeWhoseMountHidesNothing` had asked the node to open with no word of what the mount hides.
It now gives that word, and also checks that the node waits if the friend had the only other copy. The tester's script was not kept, so it was not played again.

**Cost.** One small synced file at each stop of a node with a data disk. After a kill or a power cut the node still waits, until it has run on the hidden `data/` and been stopped.
