# QC6: where room is short, the newest sent messages got no notes

**Found by** the tester `t3-page`, on real processes.

**Cause.** A note was refused for lack of room, and old ones gave way only past 1 MiB.

**Fix.** In the annex a new note pushes out the oldest, but no more than its own size, so a disk that is full for a time does not cost them all.
One that has no room even by itself pushes out none, and holds up no later one. The book gives no note to a line before the oldest that has one, or they would push each other out for ever.

**Cost.** A line that has given way gets no note again when room returns.

**Tests.** `TestWhereRoomIsShortTheNewestHaveNotes`, `TestAFullDiskCostsNoOldNotes`, and `TestNotesLeaveTheRoomToMail`.
The last had waited for a refusal. It now checks the same share after every note, and that the newest are left.
