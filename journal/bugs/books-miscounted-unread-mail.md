# Unread mail pushed out history, and kept a book full

**Found by** a tester (a model), by reading.

**How it showed.** In Go tests, 100 unread texts made a small book drop a read one. A person's book that was full only for others' unread mail copied nothing more after they had read it.

**Cause.** The cursors, marks and lists that go with unread mail counted as history. Nothing woke the full book.

**Fix.** A rewrite that drops no message comes first if cursors and marks are over a 16th of the history, and the lists' unread keys do not count. A crowded book looks again every 20 s.

**Test.** `TestTheCursorsOfUnreadMailPushOutNoHistory` and `TestABookCopiesAgainOnceOthersHaveRead`.

**Cost.** A book at its limit may be written afresh a few times before it is cut.
