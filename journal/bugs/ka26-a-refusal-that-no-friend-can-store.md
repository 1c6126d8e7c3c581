# KA26: a failed letter stayed unconfirmed behind friends that cannot write

**Found by** reasoning, and kept as a test that was expected to fail.

**Cause.** The refusal is on one disk. If that is lost, a copy of the letter that was held up could still be taken.

**Fix.** Each piece has since been tied to one boot of its destination, and no later boot takes it. So a letter expires if the sender knows that all its pieces were tied.

**Test.** `TestALetterThatLeftExpiresBehindAnUnwritableFriend`. The model has no pieces, and was not changed.

**Still open.** The sender knows that only of letters that left in its present boot, with no courier and after a question. To know more, a note would have to say it before any piece is made, and whether the stamp fits shows only then.
`TestALetterThatLeftInAnEarlierBootExpiresBehindAnUnwritableFriend` is expected to fail. For a pouch the wait is needed, as any boot takes that.
