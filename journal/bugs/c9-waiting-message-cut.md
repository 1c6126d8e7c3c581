# C9: a waiting message was cut with the history, and Remove then did not cancel it

**Found by** the tester of the clients, with 8 MiB of other mail that was read.

**Cause.** The oldest lines went whatever their state, and Remove knows only what the file has.

**Fix.** A pending message is no history, and is not cut. The file can so be larger by what waits.

**Test.** `TestAWaitingMessageOutlastsAnyHistory`.
