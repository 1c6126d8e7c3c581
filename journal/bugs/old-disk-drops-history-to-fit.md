# An old disk drops history to fit its catch-up

**Found by** the fix of F147, of which it is the rest. If the fetch fits only without batches that have rows with no copies, the node dropped the oldest of those, and the page marked the gap.

**Tried.** The node could wait for room, as it does when even that would not be enough. It would then carry no mail, and its owner may have nothing to free: see [the decision](../history-that-stays.md). 

That wait was then built, by dropping no batch that has a local row. The expected failure passed, and so did the simulator's other tests of old disks. But a real node writes a local row of its logbook with each acknowledgement, so nearly every old disk would keep all its dead mail. With one letter acknowledged before the photos, the clinic of `half_open_node_on_an_old_copy_has_no_room_to_catch_up` was not whole after 75 s and lacked 21 MB of unread mail. It is whole in 0.6 s without the change (real processes, one run each). So it was undone.

**Fix.** Only an open log can tell which rows are live, so the closed one keeps them all. It writes each such batch's rows and drops again at the disk's end, as a salvage, and then drops the batch with its dead mail. A step takes about a sixteenth of the reserve before it frees room. A salvage never counts as its batch, so a later catch-up that finds the trim lost still sees the hole. The next opening rescues from it as from the batch.

**Tests.** `TestAnOldDiskThatHoldsTheLogOnlyWithoutItsHistoryKeepsThat` lost 45 of 150 lines. `TestAnOldDiskMakesRoomAndKeepsItsHistory` gives no room, and adds power cuts and a half-open stretch.

**Cost.** Those rows are written twice more. A disk that holds the fetch only without them now waits for room, where it opened with a gap. On real processes, `old_copy_that_is_nearly_full_loses_the_pages_history` keeps 50 of 50 photos, and kept 8 (one run each).
