# RC7: after a power cut, a node on a read-only file system worked without its last confirmed write

**Found by** the tester `t-core`, on real processes and an ext4 that had met an error. A cancelled letter was delivered, acknowledged mail showed again, and an accepted letter was `unknown`. No disk was lost.

**Cause.** [V1's fix](v1-page-cache.md) withholds a write that may be only in the page cache. After a power cut the head lags, so a confirmed one looked the same, and the node opened without it.

**Fix.** After a boot of the system nothing can be only in the page cache, so the store notes the boot in which it writes, and then shows all. Within one boot the process whose write failed knows what it had confirmed.
Any other process does not open such a store. The tester's script plays its power cut with no boot, and so meets that last case.

**Cost.** A node that is restarted on a file system that has given up during a write only relays, until the disk is checked or the machine has booted. So it is after a power cut in a container that makes up its boot's id, and on a Mac.

**Tests.** `TestAfterAPowerCutADiskThatCannotSyncShowsItsLastWrite`, `TestAWithheldWriteThatMayHaveBeenConfirmedIsAnError` and `TestNothingIsAnsweredWhileAConfirmedWriteMayBeWithheld`.
The last replaces `TestNoOfferIsCalledRefusedWhileAWriteIsInDoubt`, which expected the node to open without a letter that it had accepted. Its check of `result_unknown` has moved to `TestARepeatIsNotAcceptedOnARecordThatWasNeverSynced`.
