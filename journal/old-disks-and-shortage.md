# Old disks, damage and shortage

All figures are from real processes on a shared virtual machine, Linux 7.3 and ext4.

## A disk that was away

A node booted once before `data/` was mounted, caught up, and had five messages acknowledged. With the disk mounted it showed them again.
`data.mark` was there throughout, but it compared only counts of records, and the log that began again on the empty folder was the shorter one.

| Option | Verdict |
|---|---|
| Compare the inode that the mark already names | It is zero on FAT and overlays, and two clones of one disk share it. Kept only for a mark that 245135b wrote. |
| Never let the mark's counts fall | The real disk would then be old for good, until it had outgrown the mark. |
| **A random stamp in both files, new after each suspicion** | Chosen. It also tells two clones apart once either has been found old. |

The first version wrote the mark before the store's folder was synced. The crash test then found a first boot whose store vanished in a power cut while
its mark stayed, and which woke up "empty" and not new.

## A folder that is copied over

`cp -a snapshot/. node/` keeps every inode and birth time, and takes the mark back too. If the log has not begun a new segment since, nothing is left over.

| Sign | Verdict |
|---|---|
| The change time differs from the modification time, or from a recorded one | `chown -R` and `chmod` give the same sign, and containers run those at every start. Each restart would wait for all friends. |
| The modification time differs from a time in the file | `cp -a` restores it. A clock step and a power cut fake it. |
| A file whose name changes with each write, since a copy deletes nothing | A rename for each commit. |
| **Blocks allocated past the end of `heads`** | Chosen. Every copying program truncates, which frees them, and no change of metadata does. |

`cp -a`, `cp -r`, `tar --overwrite` and `rsync --inplace` were each noticed. `chown -R`, an unmount and `e2fsck -f` together were not taken for a copy. XFS, Btrfs
and F2FS were not tried. A `dd conv=notrunc` over each file would still pass.

## A file for each boot

Each boot began a new segment, so that it never wrote after a torn end. A start now works out where the last whole record ends, cuts off the rest, and
goes on there. 1,000 boots with a message each left 6 files and took 15% of a disk of 4 MiB. After a break the node still begins new segments: a sector that refuses
writes would otherwise be tried again at every restart.

## Damage

With inodes cleared by `debugfs clri`, on a node with two friends:

| Bad inode | Result |
|---|---|
| A friend's segment | 5 records of that copy are lost, and the node stays open. |
| An own segment | 4 records are lost, and the node catches up. |
| `reserve` | Nothing. |
| `heads`, or the store's folder | The node relays, answers 503 and names `fsck`. A second name for `heads` would cure the first, and was not built. |

An unreadable end of the last segment counts as damage even above the head, as the head may lag and nobody can tell what lay there.

## Open files

The store keeps four spare descriptors, and the API takes at most half of the limit. A wrong guess: on `EMFILE` the listener closed the oldest idle
connection. Linux gives that error right after an accept that took the last descriptor, with nobody waiting, so with one descriptor free every call was
closed before it was read. Only a connection that has been idle for a second now gives way.

## A slow start

A relay with 480 MB of copies and 4 ms added to each read passed nothing for 138 s.

| Option | Verdict |
|---|---|
| Attach mail to a running node | Every part would have to work without mail. The directory would publish an era that it does not know, or stand as a landmark with no cache. |
| **Run a bare relay, and replace it with the node** | Chosen. The node is made on another goroutine, unchanged. Friends see a second restart, so only a start of over 5 s does it. |

Mail then passed after 6.4 s, and SIGTERM took 2.0 s. One read is still made under the node's mutex: the own log is replayed when it opens. It has been read
twice by then, so it stalls relaying only where the page cache can't hold it. That was not measured.
