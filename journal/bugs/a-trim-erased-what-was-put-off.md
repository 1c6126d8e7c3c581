# A trim erased the mail of a friend that had returned

**Found by** a second reader, in the simulator. Two friends were given up, and one came back with unread mail. The node put off fetching that while the other was away.

**Cause.** The copy was meant to stay until its room was needed, but any trim sent the friend a floor above it.

**Fix.** Such a friend drops nothing, and the node's log says what it waits for. A first fix still dropped once the friend was full, and lost the mail then.

**Cost.** That copy can fill, and the friend then counts as any full one until the other is back or removed. If no other has room, new mail has one copy, and is not called `delivered` while it is unread.

**Weighed.** A drop has only a floor, so it cannot spare the old batches. To catch up once the copy is full would stop all mail until the other friend is given up again.

**Tests.** `TestOneOfTwoFriendsThatWereGivenUpBringsBackItsMail`, `TestAFriendThatRunsOutOfRoomKeepsWhatWasPutOff`.
