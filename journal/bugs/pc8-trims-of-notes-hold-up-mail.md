# PC8: trims of the page's history held up urgent mail on a thin link

**Found by** the tester `t2-page`, on real processes. [KB10's fix](kb10-conversations-have-no-copy.md) caused it.

**Cause.** Notes stay live for good, so each round of trims sends them all to the friends again. One note was a record of up to 64 KiB, and a new entry is safe only after every batch before it.

**Fix.** A note is cut into pieces of 3 KiB, and neither the writer nor a trim puts over 4 KiB of them in one batch (maillog/aside.go). A trim waits for the one before, so mail passes between them.
A note that lacks a piece is not there, and the book writes it again.

| Option | Verdict |
|---|---|
| Limit the notes by the link's rate | Most links have no stated rate, and a link that was fast when they were written may be slow later. |
| A fixed limit of about 32 KiB | It would give up nearly all that KB10's fix saves. |
| End a trim by the size of the next batch | Under load each short note would then take a trim of its own. Only the notes in that batch count. |

**Cost.** A new kind of record. A round over 1 MiB of notes takes about 300 trims, where it took 64 or fewer, and still sends all of it.
Each waits for its second copy. So in the simulator, under a flood with a second friend on 256 kbit/s, the log grew by 8.9 MB in 400 s, against 3.4 MB.

**Test.** `TestTrimsOfNotesHoldUpNoUrgentMail`: the slowest urgent letter takes 7.5 s at 16 kbit/s, and took 43 s. `TestANoteThatLacksAPieceIsNotThere`.
