# Eight ways in which a disk or an upgrade stopped mail

891f273 listed these as bugs. One that a single ordinary fault causes had to be fixed. A wait may stay if opening could be wrong, and the status names the remedy.

## Fixed

**Friends' copies took a whole quota.** Free space does not show a quota, and the store found one only 1.25 MiB before it. Friends get half of the room, so it must be known at half.

| Option | |
|---|---|
| Ask with `quotactl` | It is exact. But the service's filter forbids the call, and the kernel at hand has no quota format to test it on. Not built. |
| Keep all that a probe gets, as the near probe does | The node would hold the rest of its user's quota. Not built. |
| **Allocate a quarter more than is used, and give it back** | Once for each eighth of change. The result only lowers the free space that is reported, and never below what the near probe found. |

With a simulated quota of 20 MiB, the store now knows of it before copies reach 12 MiB. No real quota was tried.

**A corrupt store folder** (KA32). The inode of `store-2.db` was cleared on a real ext4 image. The node stayed closed for the whole run. The plan was to rename the folder aside, but `mv` fails with "Structure needs cleaning".
So the store takes the next name, as `heads` does. The same run then caught up, showed both old letters and took a new one.
A plain I/O error does not count, since it may pass. Nor does the node step aside while a sign says that the folder has the only copy of some mail: only fsck can save that.
A node that restarts after the file system gave up during a write still only relays. That write may or may not have been confirmed, so any answer could be wrong.

**A copy to a new disk after a kill.** The node feared that the mount hid mail. But `data.mark` says how far each log had come, and a copy that reaches it lacks nothing.
The mark is not synced, so that holds only in the boot of the system that wrote it. Syncing it would cost a second sync for each letter in a blackout. After a power cut the wait stays.

## Waits that stay

In each row the node sees the same in both histories, and only the wait is right in both (KA31).

| The wait | Opening is right if | And wrong if | Remedy |
|---|---|---|---|
| Killed without its disk, which is then mounted, and a friend is given up | The hidden `data/` has nothing that the other friends lack. | It has the last copy of what that friend held. | Unmount and run, or delete `data.unmounted` |
| Two friends have each run without their disks | They exchanged nothing meanwhile. | A letter lies only in the two hidden folders. | The same |
| A copy after a power cut in a blackout | It was made after the cut. | It was made before the last letter, and the mark lost that too. | Delete `data.unmounted` |
| A very old `data/` of 245135b | It is the node's own. | It is a stranger's. | Move it away, or `data-is-mine` |
| `data/` is made again at an upgrade from format 2 | The owner removed it. | A script made the mount point for a disk that is late. | Delete `data.mounted` |
| Restored at a new address, with its only friend revoked | The friend has new keys. | The thief is at that address. The handshake needs the friend's key, and the node has only the stolen one. | `voltmesh announce`, which the status now names |

The second row was first taken for needless. Its test deleted both signs and expected five letters, and got four. The fifth was the one that the wait protects.

## An entry that no other disk knows of

All of a node's friends stop writing as it takes a letter, and the sender cannot store a receipt. Other senders' mail then waits behind that entry (KA22). Four ways round it went into the model (`pass.go`), where two letters stand for two senders.

| Way | Run | Result |
|---|---|---|
| Show it with no copy | `without/take-only-with-blank`, which was there | After a lost disk it is taken twice. |
| Let later entries pass | `without/cursor-keeps-holes` | A cursor moves past it, and a friend then stores it. It is `delivered`, and that reader never gets it. No disk is lost. |
| And write it again behind them | `limit/moved-entry` | That holds with no loss. An older disk brings it back in its first place, behind the cursor, with the same result. |
| Let them pass, and have each cursor name the entries that it stepped over | The second run with `--restore`, and `ok/passes-2-friends` | It holds with one lost disk, in 216,112 and 10,056,866 states. Acknowledgements, trims and forks were not tried. |

So today's cursors need the wait, but it is no limit, and stays listed. The last way was not built, as it is not small. A cursor, a stored acknowledgement and the log's Safe level each cover a stretch with no gaps, and all would need holes.
The warning `one_copy` names the friends, and says to mend a disk or add a friend. `TestTheStatusNamesTheFriendsThatAnEntryWaitsForAndOneIsEnough` shows that it has their names in both known cases, and that one mended disk ends the wait.

A fifth way was tried in code: once a later entry has its receipt, the one that holds it up is struck out and its verdict forgotten, so that its sender repeats it.
The other sender's letter was then read. But in one of two simulated cases the struck letter failed at its sender, and was not read within 30 s. The cause was not traced. That turns a wait into a failure, so it was not kept.

## Still open

Nodes on e73af8b or 245135b have no link to this version. They drop every packet of another version, so the new node would have to speak theirs.
Their links, relaying, fields and directories are 6,677 and 8,379 lines. That was measured, and nothing was built: it would put two more meshes into the node for one day of a town's life.

**No middle release helps.** Two real processes were set up on an old release, and one was upgraded. That was done from e73af8b to each of the four later versions, and from 245135b to each of three, with either end first.
In all 14 trials the link was still down after 25 s. In all 14 the waiting letter had arrived 12 s after the second upgrade. The wire versions are 1, 2 and then 3, and each release speaks one, so a step only adds a gap.

| The status on | Says of that friend |
|---|---|
| e73af8b | Only `down`. It drops such packets unread, so no newer node can tell it more. |
| 245135b, 843aa44, 891f273 | The two version numbers |
| This version | Those, that no mail crosses the link, and which end to upgrade |

**A bridge** cannot be a relay that translates, since letters are sealed between their ends. A gateway of two nodes that reads mail and offers it again would change the sender's name, see the body, and call a letter `delivered` when only the gateway had it. Neither was built.
