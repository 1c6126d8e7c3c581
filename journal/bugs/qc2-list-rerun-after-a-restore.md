# QC2, PC7: a list that was run again after a restore still arrived twice

**Found by** the testers `t2-page` and `t3-page`, on real processes. It is the rest of [OC12](oc12-list-rerun-after-a-restore.md).

**Cause.** The command passed over an alert that was over, and knew a restore only by the time at which the key's file was written, which a copy keeps.

**Fixed in part.** It also goes by that file's creation time, and refuses once for an alert that is over. A disk image keeps both times.
Only the node could tell an interrupted run from a finished one, and that needs a new call of the API. It was not tried.

**Cost.** In the week after a restore or a move of the folder, the first repeat of a list that had finished exits 1, and must be run again.

**Tests.** `TestAnInterruptedListIsNotSentAgainFromACopiedFolder` and `TestAListThatIsOverIsSentAgainAfterARestoreOnlyAtTheSecondTry`. `TestAnInterruptedListIsNotSentAgainFromAnImage` is expected to fail.
