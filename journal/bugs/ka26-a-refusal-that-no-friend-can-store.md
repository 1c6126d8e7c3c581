# KA26: a failed letter stayed unconfirmed behind friends that cannot write

**Found by** reasoning, and kept as a test that was expected to fail.

**Cause.** The refusal is on one disk. If that is lost, a copy of the letter that was held up could still be taken.

**Fix.** Each piece has since been tied to one boot of its destination, and no later boot takes it. So a letter expires if the sender knows that all its pieces were tied.

**Test.** `TestALetterThatLeftExpiresBehindAnUnwritableFriend`. The model has no pieces, and was not changed.

**Still open.** The sender knows that only of letters that left in its present boot, with no courier and after a question. To know more, a note would have to say it before any piece is made, and whether the stamp fits shows only then.
`TestALetterThatLeftInAnEarlierBootExpiresBehindAnUnwritableFriend` is expected to fail. For a pouch the wait is needed, as any boot takes that.

**Tried for short letters.** The stamp fits beside 728 bytes, so the note of the era promised that all pieces are tied. A later boot asked for the clock first, and took the promise back with a second note if it got none.
That seemed to work, but only because the note's kind was already in use, so every restart forgot that letters had left. The long tests then found doubles.
With a free kind, a scripted outbox was right across three boots, but the test above still failed. That was not traced, and nothing was kept.
