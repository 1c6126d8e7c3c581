# RC1: on a full disk, letters that waited for room shut out urgent mail

**Found by** the tester `t-core`, on real processes. With 132 homes' large letters waiting, an urgent one stayed `pending` beside its free MiB.

**Cause.** Each sender's first letter stayed in memory for as long as the disk was full, and together they filled the 8 MiB for that.

**Fix.** A letter that could be written displaces those that cannot. A sender that is turned away is told that the node is full.

**Test.** `TestLettersThatWaitForRoomShutOutNoUrgentOne`. **Cost.** A letter that is displaced is sent again.
