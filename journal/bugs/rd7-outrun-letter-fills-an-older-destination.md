# RD7: one outrun letter fills the disk of a destination on 843aa44

**Found by** the core's tester, on real processes. (B6, T4) It came with the fix that lets [a passed letter wait](a-passed-letter-fails-early.md).

**How it showed.** After 171,000 later letters, all read and acknowledged, a destination with 8 MiB took no mail from anybody. Cancelling the letter did not mend that within 40 s, which was not traced.

**Cause.** The destination can forget no verdict behind an unsettled letter. The sender waited for it to say that it is crowded, which 843aa44 never does, or for 200,000 letters.

**Fix.** The limit is 10,000 letters, whose verdicts take half a megabyte.

**Cost.** An outrun letter to a busy name, or one with a backlog of that size behind it, fails before its deadline.

**Test.** `TestAnOutrunLetterGivesWayBeforeLaterVerdictsCanFillASmallDisk` failed before.
