# Mail that turned up late outlived its deadline (RA4)

**Found by** the tester `t2-record`.

**How it showed.** One of a node and its only friend lost its disk, and the other's was mounted late. A letter with a deadline of 20 s was `pending` after 45 s, and was delivered as new.

**Cause.** A catch-up that finds no batch starts the log's clock at 0. The times in what turned up later were readings of the old clock.

**Fix.** A node now waits for its own disk in that case. If the mail comes from a friend's, a late batch is compared with the last of the log by clock and time of day. If the clock has lost time between them, its waiting letters are cancelled.

**Test.** `TestALetterThatTurnsUpAfterTheClockWasLostIsNotSentPastItsDeadline`.

**Cost.** Such a letter fails before its deadline. To convert its times, every record would have to be rewritten, and the young clock has no readings that early.

**Not changed.** The ages of such entries, and the deadline of such an alert, still go by the new clock.
