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

**A corrupt store folder.** The inode of `store-2.db` was cleared on a real ext4 image. The node stayed closed for the whole run. The plan was to rename the folder aside, but `mv` fails with "Structure needs cleaning".
So the store takes the next name, as `heads` does. The same run then caught up, showed both old letters and took a new one.
A plain I/O error does not count, since it may pass. Nor does the node step aside while a sign says that the folder has the only copy of some mail: only fsck can save that.
A node that restarts after the file system gave up during a write still only relays. That write may or may not have been confirmed, so any answer could be wrong.

**A copy to a new disk after a kill.** The node feared that the mount hid mail. But `data.mark` says how far each log had come, and a copy that reaches it lacks nothing.
The mark is not synced, so that holds only in the boot of the system that wrote it. Syncing it would cost a second sync for each letter in a blackout. After a power cut the wait stays.

## Waits that stay

In each row the node sees the same in both histories.

| The wait | Opening is right if | And wrong if | Remedy |
|---|---|---|---|
| Killed without its disk, which is then mounted, and a friend is given up | The hidden `data/` has nothing that the other friends lack. | It has the last copy of what that friend held. | Unmount and run, or delete `data.unmounted` |
| Two friends have each run without their disks | They exchanged nothing meanwhile. | A letter lies only in the two hidden folders. | The same |
| A copy after a power cut in a blackout | It was made after the cut. | It was made before the last letter, and the mark lost that too. | Delete `data.unmounted` |
| A very old `data/` of 245135b | It is the node's own. | It is a stranger's. | Move it away, or `data-is-mine` |
| `data/` is made again at an upgrade from format 2 | The owner removed it. | A script made the mount point for a disk that is late. | Delete `data.mounted` |
| Restored at a new address, with its only friend revoked | The friend has new keys. | The thief is at that address. The handshake needs the friend's key, and the node has only the stolen one. | `voltmesh announce`, which the status now names |

The second row was first taken for needless. Its test deleted both signs and expected five letters, and got four. The fifth was the one that the wait protects.

## Still open

Nodes on e73af8b or 245135b have no link to this version. They drop every packet of another version, so the new node would have to speak theirs.
Their links, relaying, fields and directories are 6,677 and 8,379 lines. That was measured, and nothing was built: it would put two more meshes into the node for one day of a town's life.
