# F169: slow disks held up alerts and catch-ups, and had the outbox refused

**Found by** a tester, on real processes whose syncs `strace` delayed. The figures before are the tester's, and those after are single runs.

| Script | Cause | Fix | Before; after | Test |
|---|---|---|---|---|
| `long_alert_waits_for_dozens_of_syncs` | A wait of 2 s for a disk halved the list's step, as one for a thin link does. | The step still doubles while only disks are awaited. | 40 to 48 s; 22 | `TestALongAlertTakesFewCommitsAtFriendsWithSlowDisks` |
| `outbox_is_refused_while_a_slow_disk_notes_deadlines` | One lapse that was not yet synced failed the page, and there was always one. | The call waits for the disk, and then needs only the lapses that were late when it began. | 96% refused; none of 80 | The script, and `TestACallThatHasWaitedForASlowDiskNeedsNoLaterLapse` |
| `slow_disk_takes_minutes_to_catch_up` | At most 128 KiB could wait for the disk. | A disk that is slow and has room may have 1 MiB waiting. | 78 s; 60 | `TestACatchUpGivesASlowDiskLargeCommits` |

**Cost.** Such a call takes about 4 s with syncs of 2 s. On a disk that has just begun to hang, its 503 comes after up to 20 s. A catch-up on a slow disk holds 1 MiB more in memory.

**Still open.** The catch-up misses its script's 45 s. Each segment of 256 KiB costs two syncs in a row, since its name proves that the earlier ones are whole. Letting 2 MiB wait gave 57 s, and was not kept, for the sake of small routers.
Larger segments would not fit the reserve that carries a trim over one. The row's fourth script, on earlier alerts, is not about disks and was not looked at.
