# ext4 with no journal can lose a synced segment in a power cut

**Fixed for a disk with room. Open where the free blocks are scattered,** as on a nearly full one. A tester found it. Version 0.7 has it too.

**How it shows.** A hub on an emulated card keeps the only copies of six busy homes. Its power is cut, and the homes lose their disks. After `e2fsck -y` the hub says that a friend's copy is damaged, and up to 325 accepted letters end as `unknown`. That took about one round in nine.

**A faster rig.** The card recorded each write and flush of half a minute of such load, on real processes. Images were then made at random flushes, with none or half of the unflushed sectors. Each got `e2fsck -fy`, and its store was opened. That gives 600 cuts in 16 s.

**Cause.** The first guess was a removed file whose blocks went to a segment. That is common, but `e2fsck` clones the blocks and nothing is lost. The damage came from extent blocks. A segment grew in steps between those of other logs, and so had up to 30 extents. An inode holds four, and more need a block of their own. With no journal, the two reach the disk apart. `e2fsck` then finds an invalid node, or an extent past the file's end, and clears it with the synced records in it.

**Fix.** On such a disk a segment gets the rest of its blocks in one call, when it outgrows its first step. It then has two or three extents.

| Cuts that damaged the store, on a card of 64 MiB | With room | 3.5 MiB free |
|---|---|---|
| Before | 22 of 600 | Not run |
| Allocate only while twice the reserve is free | 0 of 2,000 | 43 of 600 |
| Allocate always, and lend the reserve for it | | 6 of 600 |
| The same, and write a new segment whole on a nearly full disk | | 5 of 600 |
| **Allocate while the disk has the blocks** | **0 of 600** | **3 of 600** |

What is left are allocations that the disk gives in five pieces or more. To end that, a segment's file must be written whole before its first record and never grow. That leaves up to a quarter of each unused beside large letters, which the room for trims does not allow for, so a full node could stop for good. It was not built.

**Cost.** On a disk with no journal, each busy log holds up to 256 KiB that it has yet to write. Other disks are not affected.

**Tests.** `TestWithNoJournalASegmentsExtentsFitItsInode`. The script `ext4_with_no_journal_loses_synced_mail` now scatters the free blocks, and stays an expected failure, which can pass by chance. `FAULT_CASE=roomy` is the case that first showed the bug.
