# A long list waited for each of its friends' syncs (F169, KT12)

**Found by** a tester, with `long_alert_waits_for_dozens_of_syncs`. After [the first fix](f169-calls-that-wait-for-slow-disks.md), an alert to 40,000 names still had its 202 after about 20 s with syncs of 1 s. The aim was 10.

**Cause.** Each of five steps waited for a friend's commit, and a friend was given only 128 KiB for each.

| Option | The 202 on real processes |
|---|---|
| As before | 18.7, 19.1, 21.1 s |
| No steps | 11.3 |
| A step waits only until it has crossed the link | 16.3 |
| No steps, and 1 MiB for each commit | 5.3. On a thin link, all mail would wait for the list. |
| A step that crosses within 0.5 s waits for no sync, and 512 KiB for each commit | 5.3, 5.5, 5.5. Friends whose disks hang got the whole list, and `TestWhatFollowsALongListHoldsUpNoOtherMail` failed. |
| The same, but the first step waits for its sync | 9.6, 11.6, 11.6. In the simulator, the second step needed 513 ms to cross a quick link. |
| The same, once any batch of that step is synced | No gain, as that step is one batch. |
| The first step waits, and later ones have 1 s to cross | **Chosen.** 7.6, 7.6, 7.6 |

In the simulator, with the same result on three seeds. The second number is the slowest 202 of letters that were offered meanwhile.

| Links, kbit/s | Disks whose writes take 2 s | Before, s | After |
|---|---|---|---|
| 64 | None | 61.4, 1.6 | The same |
| 64 | The friends' | 116.3, 5.4 | The same |
| 500 | None | 7.8, 1.9 | The same |
| 500 | The friends' | 32.7, 5.0 | 14.3, 5.0 |
| 2,000 | The friends' | 20.1, 5.0 | 8.1, 3.1 |
| 100,000 | The friends' | 20.1, 5.0 | 6.0, 3.0 |
| 100,000 | The sender's | 10.0, 3.0 | The same |
| 100,000 | All | 93.4, 5.2 | 13.2, 5.2 |

**Test.** `TestTheStepsOfALongListShareTheSyncsOfSlowFriends`.

**Cost.** A friend may hold 384 KiB more in memory for one commit. If its disk hangs after the first step, other mail waits behind that much more once the disk is back.
