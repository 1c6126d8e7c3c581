# A catch-up drops batches whose term no disk has

**Found by** the fault search, once the judge no longer excused everything after a second loss of all copies. Seeds 82002037 and 82003036 of `--aim mail`. It was not played on real processes.

**How it showed.** A node catches up into a new term, and accepts a letter. Then it and the only friend that knows the term lose their disks. In the first seed the node had fetched the letter before the friend's loss. In the second it outlived damage to the node's own disk. Either way the ledger finds a copy, and the node forgets the letter. That breaks promise 8.

**Cause.** `newHistory` keeps only batches of the newest term that it knows, or that this term lists. A batch of a higher term, whose record is gone, is none of those. A print there showed such batches dropped in both seeds, with no term known.

**Other seeds that the excuse had hidden,** not traced to the end. Batches are dropped there too in 82006274 (a loss), 82006231 (`unknown` for a letter that was accepted after the losses) and 84005018 of `--aim limits` (never settled). In 82005163 none is: a friend's old disk brings back a letter after a later one was read.

**Fix.** None was tried. Such batches could be kept as a late stretch is, but what their term had ruled on earlier ones is lost, so it must go through the model first.

**Test.** `TestSeedsThatAreKnownToFail` in `internal/lab/search`, expected to fail.
