# Two friends whose disks were late made waiting mail unknown (OC6)

**Found by** the tester `t-operator`, on real processes, with `oc6_two_late_disks_make_mail_unknown.py`. Power returns, and two friends each start 3 s before their disks are mounted. Five letters that never left end as `unknown`.

**Cause.** The start without the disk wrote a new stamp to `data.mark`, though the node only waited. The intact disk then counted as old, so its shelves admitted a loss, and each node put the other in doubt.

**Fix.** The store in the disk's place is provisional, and leaves the mark and the sign `restored` alone. Before a catch-up there proposes its term, it makes one write that is not provisional, and that syncs the mark.
Until then friends have stored nothing new, and [no owner has been answered](oc8-a-friends-late-disk.md), so the disk that returns is the latest.

**Turned down.** Writing the mark as the node opens. Friends have the new term by then, and a disk that returned in between would be an old image with no sign.

**The case `moved`.** Both nodes' `data/` are copied whole to new disks. An orderly stop now writes `data.stopped`, synced, and the next start removes it before its first write. A copy that matches it keeps its epoch, so neither friend doubts the other.
The script kills both nodes, and still fails. `data.mark` is not synced, so after a kill it [cannot show](ob6-moved-data-at-the-upgrade.md) that a copy is the latest. The kernel's boot id would tell a kill from a power cut, but not from a disk that was pulled, and was not used.
`TestTwoFriendsThatAreStoppedAndMovedToNewDisksLoseNothing` and `TestOnlyTheLatestCopyOfAStoppedStoreIsWhole` show the fix, which costs two syncs at a stop and one at a start. `TestTwoFriendsThatAreKilledAndMovedToNewDisksLoseNothing` is expected to fail.

**Tests.** `TestTwoFriendsWhoseDisksAreLateLoseNothing`, `TestAStoreThatWasOutOfSightIsOldOnlyOnceTheNodeHasDoneWithoutIt`. **Cost.** One more write in such a catch-up.
