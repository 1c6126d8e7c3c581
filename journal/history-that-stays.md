# History that stays: after a catch-up, and through an upgrade

Version 0.7 moved the page's conversations into rows of the log. Testers then found that it lost lines which 0.6 had kept, and that its import could kill a small board. This is what replaced those parts. Figures are from real processes unless they say otherwise.

## Unread mail

Mail that a program had freed before any page showed it lay in a row of which friends got no copy.

| Option | Result |
|---|---|
| Keep its entry in the inbox | No traffic, but the inbox never empties. One test failed and another never ended. |
| Copy the row in the commit that frees the mail | Safe at once. At 1.8 kbit/s a text and its acknowledgement took 9.7 s for 8.6 (simulated). |
| **The same while the links are free, and else later** | Chosen. Later copies wait while others lag by a quarter of a second, and on a slow link rest three times as long as they took. Beside 15 KB of them at 1.8 kbit/s, a text took 5.6 s for 4.3 (simulated). They [leave half of a limited airtime](bugs/copies-of-unread-mail-took-the-airtime.md). `covered` is false until they are made. |

**The cost** falls on a page that nobody opens, until its 8 MiB are full. For 300 photos that a program acknowledged, the node sent its friend 21 MB for 3.1, and the friend held 13 MB for 0.9 (simulated).

## The node's own disk

A friend's copy of a batch has a tick for each local row, and a trim on another disk never saw those rows. So neither shows that a row is dead. A replay now ends with the rows of the disk's other batches, and the tables take those that no deletion may cover. Each is written once more.

The first form lost all of that on a full disk: a catch-up that was short of room dropped every replaced batch first. It now drops batches with local rows only as far as the fetch would not fit with a quarter of the reserve. It drops none if even all would not do, and waits for room. In between, an old disk loses its oldest history and marks the gap: 10 of 255 photos, with 12 MiB free. The other choice is a node that carries no mail, and whose owner may have nothing to free. It has since been taken, as the node now [keeps those rows and drops the rest](bugs/old-disk-drops-history-to-fit.md). The copies of unread mail make that fetch larger: with 4 MiB free the same node now waits for room, where 0.7 opened with 167 photos and no gap.

## Gaps

Noting a gap at each cause had missed three. So the book compares: a copied row counts the lines that have no copies, and a book that finds fewer shows a gap until they are back. The count first came in a later commit than the freeing, which the search caught. Lines with copies can be lost only in a catch-up that is in doubt, which the log's era tells. The logbook has no copies at all, so any catch-up gives the export a gap.

## The import's memory

A line takes 256 bytes of index, and 0.6 allowed four times as many as fit.

| Option | Why not |
|---|---|
| Import the newest, and mark a gap | It loses what was stored. |
| Leave the rest in the file | Erasures, old disks and the export would each need a second form. And it does nothing for a node whose rows 0.7 has already written. |
| Packs of all conversations, in order | An erasure would have to rewrite them, which a full disk cannot. |
| **Packs of one conversation** | Chosen. A pack is one more line, so tombstones, copies and the budget need nothing new. Across conversations, packed messages are not in strict order. |

The import packs the oldest lines as it reads them. Rows that are already there are packed before any book is loaded. That sends friends about 35 bytes of drop a line (reasoned), so a node that 0.7 left dying recovers slowly behind a thin link, while its mail flows. [A history that 0.7 has imported whole is left as it is](bugs/repacking-behind-a-thin-link.md).

With 128,000 texts and `GOMEMLIMIT=44MiB`, the start peaked at 40 to 41 MiB, also after 0.7 had died twice in the import. 0.7 passed 48.

## The import's room

Punching holes is not offered by every router's file system. Importing from the end needs what the whole file says about each line, and cannot help a node whose disk 0.7 has filled with the front. So the file's end moves into parts of 256 KiB, and the import deletes those from the front. What only the whole file can say goes into the tables first. A file beside a stand-in of 0.5, or one that is owed an erasure, is not cut: its import waits for room, and leaves 256 KiB for mail.

On a slow link the old notes stay the copies. At 1.8 kbit/s the first text after the upgrade still took 27 s, and 17 s on 0.6. The next took 6.5 s on both.

## The export's memory

Refusing would leave a router with no export. It now reads its sources once for the order, and again for each part that fits a quarter of the memory for mail. So even a small one reads twice. 14,000 rows took a router from 22.3 MiB to 24.1, where 0.7 passed 27. 128,000 rows took 4 to 6 s.

## The search

It now holds a node to unread lines and to lines with no copies, and half of its pages copy little. A gap excuses only a line whose row no disk in reach has. With this judge, 0.7 loses unread mail in seeds 111, 260 and 261 of `--aim apps`. Its pages cannot be made to copy little, so only the scripts show its loss of read history.

Its other failing seeds are [traced apart](seeds-of-0.8.md).
