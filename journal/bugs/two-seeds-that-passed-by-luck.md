# Two pinned seeds had passed by luck

Format 4 added 26 bytes to each list of friends, and the network seeds 221555 and 228132 began to fail for lateness. With 40 other dice each, 891f273 fails them 19 and 12 times.
So the bytes were no cause, and each seed hid a fault. All figures are from the simulator.

| Seed | Cause | Fix | Failures in 24 dice | Test |
|---|---|---|---|---|
| 221555 | A ring breaks beside a node. Its old anchors' fields come back the long way round, so it took itself for reachable, and widened its own field in the small steps that are meant for a node with an address. That took four rounds of hellos, where two do. | An anchor that is no longer chosen counts only within about twice the node's reach. | 15, then 2 | `TestANodeBesideABreakInARingSoonHasNewAnchors`: a mean of 14.4 s and at worst 28.0, then 11.7 and 23.4 |
| 228132 | A keeper's replies and the same node's own copies shared one queue. Each round of a friend's catch-up waited for whatever large batch had just been queued. | A keeper's replies take turns apart, and get three quarters of the lane. Meanwhile the keeper's own copies to that friend are slower. | 17, then 5 with equal turns, and 0 with three quarters | `TestACatchUpDoesNotWaitForItsFriendsOwnCopies`: over 10 s, then 3.0 |

The first fix changes nothing in two hurricanes of 1,000 nodes.

**Wrong guess.** Separate turns only for the replies that carry batches gave 21 failures. The replies that mattered were states of 214 bytes, which travel as upkeep, and are just too long for the lane of signals.

**Left.** Both seeds still fail with some dice. In the first, the node waits 6 s for an election that does not come. In the second the link is full throughout: bodies cross it
once as letters and twice as copies, and a friend is refilled with batches that are about to be trimmed.

## Later

| Case | Failures | What was seen |
|---|---|---|
| 221555, 8804 | 0 of 24 dice each | |
| 228132 | 6 of 24, by a second or two | The link is 97 to 100% full for all 30 s, with 160 kB of copies. The outcomes wait for that of a new letter of 37 kB, since batches become safe in order. That is not mended. Its test now plays 32 dice. |
| 203085 | 4 of 24, by up to 4 s | Its 16 lossy hops take 4 to 5 s. The first question is answered 12 s after the repair, but the sender asks again 7 s later, probably once it has the name's new anchors. Three more crossings follow. |
| 13 homes on 32 kbit/s | 1 of 60 seeds | One letter took over 30 s after the outage. It was not traced. |
