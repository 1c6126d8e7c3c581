# A repeated offer was accepted from the page cache (V1)

**Found by** the tester `t-fix-disks`, with real processes on an ext4 whose journal fails. The offer got `result_unknown`, its repeat got 202, and after a reboot the letter was gone. 843aa44 does the same.

**Cause.** The failed write could not be taken back, so the store was opened again and read it from the page cache. It could not make the write durable, and showed it all the same, in its own log and in friends' logs.

**Fix.** A store that cannot be secured shows a log's last write only if the files prove that it was synced, or if a sync succeeds and the records are then read back past the cache. Otherwise it withholds the write, and writes nothing in its place:
once the disk is mended the store is opened again. Meanwhile calls get `result_unknown` and not 507, which would promise that the letter never arrives.

**Tests.** `TestARepeatIsNotAcceptedOnARecordThatWasNeverSynced` (the tester's), `TestARecordThatCannotBeSyncedIsWithheldUntilItCan` and `TestASyncThatSucceedsDoesNotProveAPageThatFailedBefore`. [RC7](rc7-own-last-write-withheld.md) came of this fix.
`TestADiskThatTakesNoWriteShowsWhatWasSyncedPastTheHead` guards the other side.

**Not chosen.** Hiding all that lies past the head would hide synced mail on a read-only disk after a power cut, since the head lags. Refusing to open would hide all mail.

**Cost.** No change of format or protocol, and nothing on a sound disk. If a head lags and the file system cannot even sync, one write that was synced is withheld too, as nothing tells it from one that was not. It is not erased.
The proof trusts a file system that has given up to fail a sync. Only ext4 was tried.
