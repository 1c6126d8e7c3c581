# A hole from an earlier loss made a reader get mail again

- **Found by** the fault search, seed 82005121 of `--aim mail`. (C2)
- **How it showed.** A node loses some mail for good, takes more, and catches up again. A reader has that mail only then. The node and its only friend then lose the record of the last catch-up, and the reader gets it all again.
- **Cause.** A cursor's position in a term that no disk knows has passed nothing. So a move is also noted under the entry's own term, but only if the log had no holes. A hole that this term already had was counted too.
- **Fix.** Only a hole that is younger than the entry's term counts (`horizon.holesOlderThan`).
- **Test.** `TestAnOldHoleRepeatsNoMailWhenALaterTermIsLost` failed before.
- **Cost.** None.
- **Left.** If the second catch-up has a hole of its own and its term is then lost, the cursor cannot say which entries it lacked. It repeats them, as the other choice would hide some.
