# A repeated roll call took memory that nobody counted (KA69)

**Found by** reading. Each read of one that had asked 40,000 names again took 2.3 MB, outside the API's limit.

**Cause and fix.** The call makes a map of those names. It now claims that memory first, up to a third of the limit, and so may wait for other calls.

**Test.** `TestARepeatedRollCallCountsInTheMemoryOfCalls`.
