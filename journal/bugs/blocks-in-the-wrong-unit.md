# Free space was counted in the wrong unit

**Found by** reading `store/space.go`, and shown on real processes, over a FUSE file system of 12 MiB with `f_bsize` of 1 MiB and `f_frsize` of 4 KiB.
The node took 128 letters and then refused urgent mail. With equal units it took 185, and urgent mail after those.

**Cause.** Linux counts blocks in `f_frsize`. The store multiplied by `f_bsize`, and saw 256 times the disk.

**Fix.** It uses `f_frsize`. The same run then took 185, and urgent mail.

**Test.** `TestBlocksAreCountedInTheirOwnUnit`. **Cost.** None.
