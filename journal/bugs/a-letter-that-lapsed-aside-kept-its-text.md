# A letter that lapsed on a siding kept its text on the disk

- **Found by** a tester (a model): `removed_persons_texts_outlast_the_purge`.
- **How it showed.** A removed person's letters waited for a full inbox, and failed. Their texts stayed in the log until a restart.
- **Cause.** Such a letter gets a new number just before it lapses. The log was told only that this number had ended. That was later than the erasure, so no pass was due.
- **Wrong guess.** That `Outbox.Blank` could not find the new number. It can, which is why a restart helped.
- **Fix.** The log is told that the old record has ended too.
- **Test.** `TestARemovedPersonsLetterLeavesTheLogIfItNeverGetsRoom`.
- **Cost.** None.
