# An old disk drops history to fit its catch-up (open)

**Found by** the fix of F147, of which it is the rest. If the fetch fits only without batches that have rows with no copies, the node drops the oldest of those, and the page marks the gap.

**Tried.** The node could wait for room, as it does when even that would not be enough. It would then carry no mail, and its owner may have nothing to free: see [the decision](../history-that-stays.md). 

That wait was then built, by dropping no batch that has a local row. The expected failure passed, and so did the simulator's other tests of old disks. But a real node writes a local row of its logbook with each acknowledgement, so nearly every old disk would keep all its dead mail. With one letter acknowledged before the photos, the clinic of `half_open_node_on_an_old_copy_has_no_room_to_catch_up` was not whole after 75 s and lacked 21 MB of unread mail. It is whole in 0.6 s without the change (real processes, one run each). So it was undone.

A fix must write the live local rows again before it drops their batches. Only an open log can tell which are live, and this one is closed.

**Test.** `TestAnOldDiskThatHoldsTheLogOnlyWithoutItsHistoryKeepsThat` is expected to fail. It loses 45 of 150 lines.
