# Mail that turned up late was hidden, erased, repeated or reordered (RA2, RA3, RA8, U2, U5)

**Found by** the testers `t-last` and `t2-record`.

**How it showed.** A node ran without its disk, and then with it. A reader's cursor had passed the keys of unread mail on that disk, so it never got that, and its acknowledgement erased it (RA2, RA8). In other cases it got mail twice (RA3, U2), or a new reader got it out of order (U5).

**Cause.** A cursor was one key, and said that all below it had been read. So late entries were written again under new keys, and a growing set of guesses told who had had them. Those went by later entries and terms, which could be lost too.

**Fix.** One rule takes the place of that. A position names the term in which the reader moved, and has passed only what the log had in that term (`feed/trail.go`, `Log.Had`). A cursor keeps six of them, and acknowledgements are cursors. Nothing is written again. What the log does not know counts as not had, so a doubt repeats a letter and never hides one. A tail now also lists the records that its trims carry, and each hole has its own age.

**Considered.** Cursors that list the holes that they have passed. That needs nothing of the log, but a full friend can leave thousands of holes.

**Tests.** `internal/node/late_cursors_test.go`. Its random test failed in 2 of 24 seeds before, and holds in 500 in the simulator. Two expected failures are ordinary tests now.

**Cost.** A cursor grows by about 25 characters for each catch-up, up to six. Those of earlier releases stay good. After late mail, each reader's first call walks the whole list once.

**What is left.** A reader that went on while the disk was away has had later mail first. Waiting for the disk prevents that where the node can tell (u5-late-mount-reorders-mail.md).
