# A repeat before the start left no line

**Found by** a tester (a model), in the storm with seed 7105. (P4, P12)

**How it showed.** An offer from the page had no answer when the disk was lost. Its repeat got 202 and it was delivered, but its sender's conversations never had it.

**Cause.** The repeat came 2 s before she pressed Start again. A book that is not kept admits the repeat of a message that the mailbox has. It then took itself for erased, and dropped the line.

**Fix.** Such a line becomes a note, which the start restores with the others. The same goes for the cancel of an unanswered offer. Stopping the conversations now always leaves `conversations.erased`, and a book that has that file makes no note.

**Test.** `TestARepeatBeforeTheStartIsEnteredUnlessTheConversationsWereStopped`. On two real nodes, the owner's and a person's lines were missing before the fix, and there after it.

**Cost.** A repeat that comes after both a stop and a lost disk is shown at the next start, as one after that start already was.

**Not chosen.** A refusal would say that nothing was sent. Starting the book could keep conversations that nobody wants.
