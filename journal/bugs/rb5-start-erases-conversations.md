# RB5: Start erased the conversations on a disk that was mounted late

**Found by** the tester `t3-record2`, on real processes.

**Cause.** The book had found no file at the node's start, and made an empty one over the file that had turned up since.

**Fix.** It looks again first.

**Test.** `TestBeginningKeepsAFileThatHasTurnedUp`. **Cost.** None.
