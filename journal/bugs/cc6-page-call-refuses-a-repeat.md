# CC6: the page's call refused the repeat of a message that then arrived

**Found by** the tester `t-clients`, on real processes: with 409 after a lost disk, and with 429 for the thousandth waiting message.

**Cause.** The book applied its own limits before the mailbox was asked about the key.

**Fix.** It asks before it refuses.

**Tests.** `TestARepeatIsNotRefusedForWantOfConversations`, `TestOpenMessagesAreBounded`. A browser test that waited for that 409 now waits for the 202. **Cost.** None.
