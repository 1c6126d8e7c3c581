# A node called its own converted log another node's

**Found by** reading F5's fix, and shown on real processes. A node converts an old store, a friend has a later copy, and the node is restarted while it waits for a second friend.
It stayed closed, and told its owner to move `data/` away. Without the restart it opened.

**Cause.** The log had no owner's name yet, so a friend had to know one of its marks. But friends had only copies of format 1.

**Fix.** A log that this node has built is its own. The conversion still judges the old store.

**Test.** `TestAStoreThatWasConvertedBeforeItGotItsNameCatchesUp`. **Cost.** None.
