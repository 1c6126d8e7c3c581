# A lost disk reordered a conversation

**Found by** two testers (models): `lost_disk_reorders_a_conversation` and `conversations_come_back_out_of_order`.

**How it showed.** Letters 1 2 3 4 came back as 3 4 1 2, after a clock had gone back or an earlier disk was lost.

**Cause.** Runs were ordered by the time of day at which they were copied, and then by numbers that start again in each term.

**Fix.** A received line has its term and place in the log. A sent line has those of the last received one, and a count that rises though the clock goes back. Received lines of earlier releases go by where they lay in the file.

**Test.** `TestALostDiskKeepsTheOrderWhateverTheClockSaid`, `TestADamagedLineComesBackInItsPlace` and `TestLinesOfEarlierReleasesComeBackInTheirOrder`.

**Cost and what is left.** A line is 13 to 50 bytes longer. The time still places a sent line among received ones if either is of an earlier release, or if it was sent before the book had looked at its notes. Damaged lines that are copied again from the inbox take a rewrite of the file for each 32, and come last if that has no room.
