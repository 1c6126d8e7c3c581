# Three faults of the new shared file

**Found by** a tester, on real processes, within an hour of [the change](../one-commit-for-all.md). No release had them. The store's crash tests had passed, but they fail only writes.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| After a friend's read error of over 15 s and the owner's lost disk, 1 to 13 of about 38 accepted letters were lost. | A start removed a shared file that it could not read, and gave up the entries of a segment that it could not open. | Such a file stays, and its logs' holes count as unread, so their segments stay too. Entries of a segment that cannot be read go into a new shared file. | `TestAReadErrorThatPassesLosesNothingThatASharedFileHas` |
| After a kill and a read-only mount, 5 starts of 8 closed the node's own mail. | Only a segment could prove that a write past its head was on the disk. | The shared files are synced and read again for that proof too. | `TestAReadOnlyDiskProvesWhatASharedFileHasPastTheHead` |
| A hung sync of the shared file stopped the node's own offers. | Heads waited for it without limit. | They go ahead once it is overdue. | `TestASharedFileThatHangsDoesNotStopTheOwnLog` |

The tester's five cases now hold. **A failed try** gave friends their own syncs while the shared one was overdue. A disk that had just become slow then took 34 syncs for 31 writes, and not 5.

**Cost.** While a shared file cannot be read, each start begins new segments.
