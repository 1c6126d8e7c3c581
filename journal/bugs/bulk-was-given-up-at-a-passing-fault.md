# What a catch-up left for later was lost, unerased or unmentioned (X1-1, X1-3, X1-4, X1-9)

**Found by** a tester, within an hour of [the fix that caused them](a-catch-up-fetched-all-before-it-opened.md). No release has them.

| Script | Cause | Fix |
|---|---|---|
| `passing_fault_after_a_catch_up_loses_history`: 0 of 150 texts after a friend's late mount, or its card out for 3 s | The first answer that lacked the bulk made it lost, and a trim replaced it at once. | It is first **missing**. That does not keep `covered` false, and each new answer can bring it back. It is lost after an hour, or when mail needs the room. |
| The same, with another program filling the disk | A trim for room gave up the bulk, though it could free nothing. | That takes 64 KiB of new records since the catch-up. |
| `erased_history_comes_back_to_the_disk` | The purge saw only stubs, and was done before the texts came. | Each fill asks for another pass. |
| `page_shows_no_history_after_a_catch_up` | The book only retried, and wrote no note meanwhile. | `trouble` says what is awaited, and new lines get their notes. |
| `erasure_after_a_catch_up_is_undone` | An erasure's note lists only what the file has. | An erasure gets 503 until the history is back. The project's copy of the script repeats the call. |

**A first form** let any trim of a wasteful log give up what was missing. A tester lost 149 of 150 texts by acknowledging 15 photos first (Y2-2).

**Not chosen.** Undoing that fix would close a courier for minutes again, and [the same late mount lost mail before it](a-catch-up-ruled-on-what-it-had-no-chance-to-fetch.md). Waiting for good would leave a node uncovered after two lost disks.

**Cost.** If the bulk is truly gone, the page warns and refuses erasures for up to an hour of running, and no trim frees room at a full friend. A disk that is later than that still loses it.

**Tests.** `TestAPassingFaultTakesNoNotesThatAreYetToCome`, `TestNotesThatAreErasedBeforeTheyAreBackLeaveTheDisk`, `TestABookThatAwaitsItsHistorySaysSoAndNotesWhatIsNew`.
`TestNotesThatNoFriendHasAreNotWaitedFor` still wants `covered` at once, and now looks at the notes after the hour.

[Outlines were later undone](a-catch-up-fetched-all-before-it-opened.md#undone), and this fix with them. What the tester ran still holds.
