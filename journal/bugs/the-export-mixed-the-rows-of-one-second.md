# After a lost disk, the export mixed the rows of one second

- **Found by** a tester's random play of the page's calls, on real processes. Dates never fell.
- **Cause.** Rows of one second go by their places in the log. With the logbook lost, a message that only a conversation had came before those of the inbox and the outbox.
- **Fix.** Such a row takes the place of the conversations' message before it.
- **Left.** Rows of one second can still swap where the logbook has only some of them, as after a full disk: three like runs had 27 such pairs before, and 9 after. No page promises that order. A date that is made again from a conversation is the sum of two times in whole seconds, so it can be a second early.
- **Test.** `TestRowsOfOneSecondKeepTheOrderOfTheirConversationsWithNoLog`. **Cost:** none.
