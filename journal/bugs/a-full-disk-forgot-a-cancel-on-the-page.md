# After a full disk, the page said that a cancelled message had run out of time

- **Found by** a tester's random play of the page's calls on a 32 MB disk, in two of four runs.
- **Cause.** A cancel works on a full disk, but the page's row for it waited in memory for room, and a restart took it. The same held for "sent again".
- **Fix.** If the disk refuses such a row, it is written in the class that may use the reserve. A full disk takes no new lines, so those rows are few.
- **Test.** `TestACancelOnAFullDiskOutlastsARestart`. **Cost:** such a row has copies, and its five bytes stay in memory.
