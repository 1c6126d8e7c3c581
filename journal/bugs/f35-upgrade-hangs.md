# After the upgrade mail could not be read, or waited (F35)

**Found by** the tester `operator`, with three scripts. The stretched deadlines were a lead of that tester's, which `t-operator` showed.

| Script | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `upgrade_large_old_inbox_cannot_be_read` | Converted mail was paged by count alone. | A page keeps to 4 MiB, with the later mail that fills it. | `TestAPageOfOldAndNewMailKeepsToItsSize` |
| `upgrade_holds_up_urgent_mail_for_the_whole_copy` | Nothing new was safe before friends had all converted batches. | A mark stands in for those at once, and they are copied as old ones. Friends keep their parcels meanwhile. | `TestNewMailDoesNotWaitForTheCopiesOfOld` |
| `upgrade_sticks_with_the_stated_free_space` | The new store's reserve took the room. | The conversion may use the reserve. The daemon checks for room before it changes anything. | `TestAConversionMayUseTheReserve`, `TestWithNoRoomToConvertNothingIsChanged` |
| `upgrade_with_no_room_stretches_deadlines` | Ages were worked out before the wait for room. | The wait is added. | `TestDeadlinesRunWhileThereIsNoRoomToConvert` |

On real processes the urgent message took 0.1 s, against 77 s, with 1.5 MB of old mail on 128 kbit/s.

The second fix would have let a letter be `delivered` while its entry was on one disk, if format 1 had had no time to copy it. So such an entry is written
again in front of its verdict (`TestAnEntryIsCopiedBeforeItsLetterIsDelivered`).

An acknowledgement also went through all converted entries, so freeing them one by one took quadratic time. It now touches only those that it frees.

**Cost.** New mail still waits for about 45 bytes for each unsent letter. A converted letter counts as having one copy until its batch is at a friend.
