# An orderly restart dropped history, and its copies

**Found by** two testers (models): `restart_drops_history_below_the_budget`, `restart_drops_conversations_below_the_limit` and `restart_drops_copies_of_emptied_mail`.

**How it showed.** While people had unread photos, a restart left the owner 134 of 270 read texts, at half the budget. In the third script 36 of 100 emptied texts came back after a lost disk.

**Cause.** A book that was not open counted with the size of its file, as history and as notes. Unread mail is neither, and the largest book paid for the guess.

**Fix.** Nothing is guessed. A book counts once it is open, and the node opens all of them in the background after its start. Keeping the guess only to decide when to open them was considered, and is one more mechanism.

**Test.** `TestARestartDropsNothingForOthersUnreadMail` and `TestABookThatNobodyUsesCountsAfterARestart`.

**Cost.** Each start reads every book, and unused ones take the memory that they had before the restart.
