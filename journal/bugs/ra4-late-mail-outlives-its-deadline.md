# Mail that turned up late outlived its deadline (RA4)

**Found by** the tester `t2-record`.

**How it showed.** One of a node and its only friend lost its disk, and the other's was mounted late. A letter with a deadline of 20 s was `pending` after 45 s, and was delivered as new.

**Cause.** A catch-up that finds no batch starts the log's clock at 0. The times in what turned up later were readings of the old clock.

**Fix.** A node now waits for its own disk in that case. If the mail comes from a friend's, a late batch is compared with the last of the log by clock and time of day. What the clock has lost between them is taken off the deadlines of its letters, and added to the ages of its entries.

**Tried.** Cancelling such letters. The clock often loses some seconds that way, and four tests showed letters fail that had an hour to go.

**Test.** `TestALetterThatTurnsUpAfterTheClockWasLostIsNotSentPastItsDeadline`.

An alert's times are mended in the same way (`TestAnAlertThatTurnsUpAfterTheClockWasLostKeepsItsDeadline`).

**Not changed.** A letter that is older than the new clock shows that clock's age.
