# An old disk drops history to fit its catch-up (open)

**Found by** the fix of F147, of which it is the rest. If the fetch fits only without batches that have rows with no copies, the node drops the oldest of those, and the page marks the gap.

**Tried.** The node could wait for room, as it does when even that would not be enough. It would then carry no mail, and its owner may have nothing to free: see [the decision](../history-that-stays.md). Nothing else was tried.

**Test.** `TestAnOldDiskThatHoldsTheLogOnlyWithoutItsHistoryKeepsThat` is expected to fail. It loses 45 of 150 lines.
