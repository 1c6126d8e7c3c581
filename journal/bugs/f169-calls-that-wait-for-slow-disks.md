# F169: slow disks held up alerts and catch-ups, and had the outbox refused

**Found by** a tester, on real processes whose syncs `strace` delayed. The figures before are the tester's, and those after are single runs.

| Script | Cause | Fix | Before; after | Test |
|---|---|---|---|---|
| `long_alert_waits_for_dozens_of_syncs` | A wait of 2 s for a disk halved the list's step, as one for a thin link does. | The step still doubles while only disks are awaited. | 40 to 48 s; 22, and [now 8](a-long-list-waited-for-each-sync.md) | `TestALongAlertTakesFewCommitsAtFriendsWithSlowDisks` |
| `outbox_is_refused_while_a_slow_disk_notes_deadlines` | One lapse that was not yet synced failed the page, and there was always one. | The call waits for the disk, and then needs only the lapses that were late when it began. | 96% refused; none of 80 | The script, and `TestACallThatHasWaitedForASlowDiskNeedsNoLaterLapse` |
| `slow_disk_takes_minutes_to_catch_up` | At most 128 KiB could wait for the disk. | A disk that is slow and has room may have 1 MiB waiting. | 78 s; 60 | `TestACatchUpGivesASlowDiskLargeCommits` |

**Cost.** Such a call takes about 4 s with syncs of 2 s. On a disk that has just begun to hang, its 503 comes after up to 20 s. A catch-up on a slow disk holds 1 MiB more in memory.

## The catch-up again

It still missed its script's 45 s. A trace showed 38 segments at two syncs each, five syncs of the reserve for each probe for a quota, and every other commit with a single photo.

| Change | 9 MB with syncs of 0.5 s | Test |
|---|---|---|
| None | 59.8, 60.8 s | |
| A new segment and its name are synced side by side, and a reserve that shrinks on a disk with room is not synced | 41.3, 41.9 | The script, `TestAGrowingLogSyncsNoReserve` |
| And a write waits up to an eighth of its time for what is being fetched | 39.1, 39.5, 40.5 | `TestACatchUpGivesASlowDiskNoWriteForItsFirstPhotoAlone`: 22 writes, and 32 without |

`strace` lets syncs overlap freely. A disk that makes one at a time gains only as far as the kernel merges the two flushes, and from the reserve's syncs.
What is left is one sync for each segment (19 s), two more for each commit, and 9 s to open and to end. Syncing a commit's segments together would need a format in which a name proves nothing of the earlier ones.
Letting 2 MiB wait gave 3 s, and was not kept, for the sake of small routers. Larger segments would not fit the reserve that carries a trim over one.

## Earlier alerts

`urgent_alert_waits_for_the_absent_names_of_earlier_alerts`: the lists of nine alerts were polled in equal turns, so the last home had the urgent one after 67 s.
The newest urgent list now has every other poll, and that took 15 s. Other lists then take up to twice as long. Giving it every poll was not built: a name that stalls has its list polled without end.
The test is `TestTheNewestUrgentRosterHasEveryOtherPoll`.
