# A link that no disk took works again (open)

- **Found by** reading [the fix that makes calls wait for a disk](../proof-of-a-sync.md).
- **Shows as** a link that gives the token a second time, after a restart on a mended disk (`link_that_no_disk_took_works_again`).
- **Cause.** If both the folder and the log refuse the write, a link that is newer than the process is traded all the same.
- **Not fixed.** A refusal would leave the owner of a failed machine with no page, and so with no backup. The next process cannot know what no disk took, so it would have to refuse every link that is older than itself.
