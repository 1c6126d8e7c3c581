# A catch-up waited for good for a batch that its friend had forgotten

- **Steps.** Seed 940000182, aimed at disks; 891f273 has it too. A friend's write of a batch fails, and the node loses its disk. Its new disk is full, so it hears every friend before it fetches, and one is cut off. Meanwhile the first friend is mended.
- **Cause.** That friend's answer offered the batch of the failed write, from memory. Its next good write made it forget the batch, but the session went on. A fetch of what a friend lacks brings nothing, and the catch-up waits for all that it was offered.
  The full disk only made the gap between answer and fetch long.
- **Wrong guess.** That the catch-up had weighed its room once, and never again.
- **Fix.** An answer stays true for its session: one that a catch-up began keeps the write that it offered. The other ways in which a shelf loses a batch unasked already end the session.
- **Options.** Ending the session would do too, but throws away what may be the last copy. A timer at the owner would also cover friends on 891f273, but must tell a slow link from a lost batch. Behind such a friend, a restart of either node asks again.
- **Test.** `TestABatchThatAnAnswerOfferedCanBeFetchedAfterTheDiskIsMended`.

## Behind a friend on 891f273 (KJ15)

Such a friend is now asked again if it still replies, and has sent nothing of a fetch for two minutes. Replies share the batches' queue, so a slow link does not look like that.
`TestAnOldFriendThatAnswersButSendsNoBatchIsAskedAgain` shows it with scripted frames. It was not tried with that release's program.
