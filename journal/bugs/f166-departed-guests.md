# Departed guests killed a small router

**Found by** a tester, with `departed_guests_outgrow_a_small_router` (F166). After 24,000 guests it was killed at every start.

**Cause.** No budget counted their rows and tombstones, and each start, add and status copied them all.

**Fix.** An index of those who are present, and [a share of the memory](../what-a-router-cannot-forget.md).

**Test.** `TestGuestsAreRefusedBeforeThoseWhoLeftFillTheMemory`, `TestAListOfPeopleCostsNothingForThoseWhoLeft`.

**Cost.** The smallest budget refuses guests after about 3,000 have left. Past that, removing a name that a whole node does not have leaves no tombstone.
