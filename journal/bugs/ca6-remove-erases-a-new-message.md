# CA6: Remove erases a message that it does not cancel

**How it showed.** Found by the tester t2-clients, on real processes. A message was sent while Remove was cancelling the older ones. It stayed pending, and its failure was never shown.

**Cause.** Remove cancelled what it had listed, and erased what was there afterwards.

**Fix.** It erases only the sent messages that it listed.

**Cost.** None.

**Test.** `TestRemoveLeavesAMessageThatIsSentMeanwhile`.
