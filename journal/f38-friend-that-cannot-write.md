# A friend's bad disk stopped a sound node's mail (F38)

**Found by** the testers `disks` and `record`, with six scripts.

**How it showed.** Behind a hub whose disk was read-only, full or hung, no mail could be read, nothing expired and no catch-up ended. There was no warning.

**Cause.** Each of those needs a friend to sync a mark or a term. Silence was timed by what the friend received, and not by what it synced.

**Fix.** A keeper that cannot write, or whose write has taken 15 s, takes no batch and keeps its label in memory until it can (`keeper/failing.go`). The owner times silence from the moment that a friend has all of its oldest request. The status names full friends, and warns.

**Two promises.** A mark in memory goes with a restart. If the friend still cannot write it says so, and a catch-up with no other sure friend is in doubt. If its disk is mended by that restart, and the owner has lost its own disk meanwhile, a letter that was read and has no copy can come again with the same id. That is a node and all its friends failing together, and the other choice stops all mail for one bad card.

**Tests.** `TestAFriendThatCannotWriteStopsNothing`, `TestAnOnlyFriendThatHasForgottenItsMarksCastsDoubt`, `TestAKeeperWhoseWriteHangsGoesOnWithMarks`, `TestAFriendThatTakesBatchesAndSyncsNoneFallsSilent`. The scripts hold, in each case.
