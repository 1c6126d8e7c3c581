# A link that no disk took worked again

- **Found by** reading [the fix that makes calls wait for a disk](../proof-of-a-sync.md).
- **Showed as** a link that gave the token a second time, after a restart on a mended disk.
- **Cause.** If both the folder and the log refused the write, a link that was newer than the process was traded all the same, so that the owner of a failed machine had a page for a backup.
- **Fix.** The trade is refused. Whoever can run `voltmesh page` can read `api.token` too, and the refusal says to paste that into the page. A guest has the second code on her paper.
- **Test.** The script `link_that_no_disk_took_works_again`. **Cost:** one more step to open the page of a node whose disk takes no writes.
