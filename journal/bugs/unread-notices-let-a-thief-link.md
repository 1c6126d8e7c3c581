# A node that could read no notices relayed for a thief

**Found by** `TestNoFailedReadOrWriteOfTheFolderUndoesARevocation`, which failed now and then.

**How it showed.** The node started while neither of its files of notices could be read. It kept its mail closed, but after 5 s it began to relay, and linked to a friend whose keys it had been told were revoked.

**Cause.** Only the core with a store waited for the notices. The one that relays meanwhile took an unreadable file for an empty one.

**Fix.** No core is given any friend until one of the two files has been read.

**Test.** `TestANodeThatCanReadNoNoticesRelaysForNoThief`.

**Cost.** Such a node relays nothing until the disk is mended or the file is deleted. Its status says so.

**A changed test.** The first test also failed in 6 of 8 runs for another reason. It waited for `folder_failing` to end and then sent mail, while the status still said `disk_failing`, so the refusal was true. It now waits for both to end, within the same time.
