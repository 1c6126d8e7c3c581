# A letter was said to wait for room where there was room

**Found by** a tester's storm (seed 6110), for some seconds after the destination had restarted.

**Cause.** A destination that knows of no copy of an entry says so, and the sender took every such report for a lack of room. After a restart, or a friend's lost disk, the copy may only be late.
The simulator shows that. The storm's record fits it, but does not prove it.

**Fix.** The report says whether a friend has room. If so, the letter waits for an `answer`.

**Test.** `TestNoLetterWaitsForRoomWhereThereIsRoom`.
