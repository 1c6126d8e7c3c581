# CD6: one bad sector brings back erased messages

**Found by** the clients' tester, on real processes. (P8)

**How it showed.** After an erasure that leaves little, the first 512 bytes of the conversations' file are zeroed. Every erased message that the inbox still has is shown again.

**Cause.** The list of what stays is written at each end of the file, and both ends were in one sector.

**Fixed in part,** by the note that each erasure now leaves with the mail, which was built for QC5. Its limits hold here too: the newest 1,000 messages of one erasure, and about 4,000 in all. It costs nothing more.

**Test.** `TestDamageToBothListsBringsBackNothingThatWasErased` fails if the notes are ignored. The tester's script holds.
