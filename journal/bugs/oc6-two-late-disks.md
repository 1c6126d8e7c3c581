# Two friends whose disks were late made waiting mail unknown (OC6)

**Found by** the tester `t-operator`, on real processes, with `oc6_two_late_disks_make_mail_unknown.py`. Power returns, and two friends each start 3 s before their disks are mounted. Five letters that never left end as `unknown`.

**Cause.** The start without the disk wrote a new stamp to `data.mark`, though the node only waited. The intact disk then counted as old, so its shelves admitted a loss, and each node put the other in doubt.

**Fix.** The store in the disk's place is provisional, and leaves the mark and the sign `restored` alone. Before a catch-up there proposes its term, it makes one write that is not provisional, and that syncs the mark.
Until then friends have stored nothing new, and [no owner has been answered](oc8-a-friends-late-disk.md), so the disk that returns is the latest.

**Turned down.** Writing the mark as the node opens. Friends have the new term by then, and a disk that returned in between would be an old image with no sign.

**The case `moved`.** Both nodes' `data/` are copied whole to new disks. An orderly stop now writes `data.stopped`, synced, and the next start removes it before its first write. A copy that matches it keeps its epoch, so neither friend doubts the other.
The script kills both nodes, and still fails. `data.mark` is not synced, so after a kill it [cannot show](ob6-moved-data-at-the-upgrade.md) that a copy is the latest. 
`TestTwoFriendsThatAreStoppedAndMovedToNewDisksLoseNothing` and `TestOnlyTheLatestCopyOfAStoppedStoreIsWhole` show the fix, which costs two syncs at a stop and one at a start. `TestTwoFriendsThatAreKilledAndMovedToNewDisksLoseNothing` is expected to fail.

**Tried and dropped: the mark after a kill.** A copy counted as the latest if its `heads` equalled the mark, the mark was no copy, and the system had not restarted. The test with the kill then passed.
But two friends were then killed and copied, and ran on with their folders read-only outside `data/`. A letter was delivered and acknowledged, and both copies were put back. On real processes the letter arrived again. Without the attempt it was `unknown`.

**No fix is possible.** Those are the two histories: the nodes never ran after the copy, or they ran while nothing outside `data/` could be written. Every byte is the same afterwards, also if the mark were synced at each write.
Only a node that takes no mail while its mark cannot be written could tell them apart, and it has promised to do without the mark. A folder that is copied whole is the same case with no fault at all. A second arrival harms more than `unknown`.

**The orderly stop has that gap too.** In the same trial after an orderly stop, `data.stopped` could not be removed, and the letter arrived twice. That fix stays, since without it every plain move of two friends fails mail, and the gap takes a read-only folder and then two old copies.
It is a known issue, and `TestACopyIsNotWholeIfItsNodeRanOnWithoutRemovingTheSign` is expected to fail.

**Tests.** `TestTwoFriendsWhoseDisksAreLateLoseNothing`, `TestAStoreThatWasOutOfSightIsOldOnlyOnceTheNodeHasDoneWithoutIt`. **Cost.** One more write in such a catch-up.
