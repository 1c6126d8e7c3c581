# ext4 with no journal can lose a synced segment in a power cut

**Open.** It was found by a tester, who suspected [the shared file](../one-commit-for-all.md).

**How it shows.** A hub on an emulated card keeps the only copies of six busy homes. It is killed twice, its power is cut, and the homes lose their disks. After `e2fsck -y` the hub says that a friend's copy is damaged, and up to 325 accepted letters end as `unknown`.

| Real processes | Rounds | With damage | With lost letters |
|---|---|---|---|
| Version 0.7, which has no shared file | 27 | 2 | 1 |
| Now | 28 | 4 | 3 |

Those numbers cannot tell the two apart. The tester's rounds on ext4 with a journal, and on Btrfs, lost nothing in this way.

**Cause.** In all six, the file system itself was inconsistent. `e2fsck` found blocks that two inodes claimed, or extents that did not match, and cleared or deleted files.
In several the other inode was that of a removed file. So its blocks had gone to a segment before its removal was on the disk. The rest were not traced.

**Not tried.** Truncating and syncing a file before its removal should end that kind, for a sync more each time. It would not help where an extent block and its inode are written apart. The shared file is one more file that is removed, so it may make this more frequent.

**Test.** The script `ext4_with_no_journal_loses_synced_mail` is an expected failure. About one round in nine shows the bug, so a run can pass by chance, which CI only reports. The manual now asks for a journal.
