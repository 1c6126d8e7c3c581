# A trim took half of a note

- **Found by** `TestAPassingFaultTakesNoNotesThatAreYetToCome`, as [outlines were undone](a-catch-up-fetched-all-before-it-opened.md#undone).
- **How it showed.** A friend lost sight of its disk half-way through a catch-up. The node opened in doubt, and trimmed. When that disk was back, it had 99 of 100 notes.
- **Cause.** A long note is several records. The first of one had come, and counted as dead without the others. The second catch-up fetched only what the first had not.
- **Fix.** Trims carry such pieces if they are of an earlier era.
- **Cost.** If the rest never comes, they stay until the note is written again, notes must give way, or anything is erased. The last two still cost that note if its rest comes later.
- **Not done.** A courier drops half of a pouch in the same way. Its sender still has that mail. Its loose sheets have no label, so nothing would bound their room or their life.
  Pieces that outlasted an erasure could be of the erased conversation. Both need a catch-up that can fetch a record twice.
  `TestAHalfFetchedNoteOutlastsTheErasureOfAnother` and `TestAHalfFetchedPouchGetsItsRest` are expected to fail.
- **Tests.** The one that found it, and `TestAnErasureTakesThePiecesOfANoteThatWasHalfFetched`.
