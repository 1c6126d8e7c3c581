# KS17: the longest event of a node with much mail

**Found by** reading. `BenchmarkLongestEvent` now gives the processor time of a box's longest call. These are single runs on a busy server, in ms, with 150,000 letters or 40,000 names:

| | Start | Catch-up | Accepting | All deadlines at once | Status and lists |
|---|---|---|---|---|---|
| Outbox | 250 | 320 | | 205 | 1 |
| Inbox | 152 | 179 | | | 1 |
| Alert | 48 | | 60 | 2 | 3 |

The aim is 50. An alert took 88 and 154 until its tags shared one keyed hash.

**Still open:** `TestNoCallIndexesAWholeLargeOutbox`. No part of the outbox's opening is over a quarter of it: the sort, the twins, the two maps and the queues.
A sort by copied keys and maps of the right size gave 224 and 246 against 250 to 313, and were not kept.
Steps were only reasoned. Queueing a letter needs the corrected clock and can write to the log, so the box would have to stay closed to calls and datagrams while its log is open to trims. That is a new state, for a pause that needs a budget of over a gigabyte.
