# Behind a thin link, the notes of 0.6 stood in for new unread mail

**Found by** a tester, with `upgrade_on_a_thin_link_never_copies_unread_mail`. A node that said `covered` lost its disk, and none of five new texts came back.

**Cause.** While old notes stayed the copies, every line was denied a later copy, also one that no note has. And a book with some lines that could get none counted as covered for up to 20 s after a new one came.

**Fix.** Only imported lines are left to the notes, whether read or not. A new unread line always makes the copies due.

**Test.** `TestOldNotesStandInForNoNewLine`.

**Cost.** New unread mail crosses the thin link once more, as at any other node.
