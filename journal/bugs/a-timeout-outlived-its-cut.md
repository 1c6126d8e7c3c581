# KA35, KJ10: a long timeout outlived its cut, and was added to a long turn

- **Found by** arithmetic, from [a simulation of 2,000 nodes](slow-resumes.md).
- **Cause:** a queue could wait 18 s for its turn after a heal, with a timeout of 10 s from a lag before the cut. Two lost datagrams then broke the 30 s.
- **Fix:** a turn ends soon enough for a third try to leave 24 s after the heal. Forgetting the round trip was not tried, since a thin link's is true.
- **Test:** `TestATurnLeavesTimeForTwoOfALongTimeout`.
- **Cost:** such queues, about 2% in that simulation, leave earlier in the turns.

KA34, the four slow pairs of one run of 40,000 processes, kept within the 30 s and has never been reproduced. This fix could explain two of them at most.
