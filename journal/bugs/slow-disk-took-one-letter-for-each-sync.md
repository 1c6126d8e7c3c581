# Behind a slow disk, an inbox took one letter for each sync

- **Found by** a tester, with `one_stall_of_a_slow_disk_never_ends` and `FAULT_CASE=busy`. Accepted mail was over 45 s late, and fell further behind.
- **Cause:** an inbox takes no letter while its copies have waited for 1 s, so that a slow link's queue stays short. It did the same when the wait was for a disk, which syncs many records as fast as one. The sync of `heads` halved the slowness that this takes. The simulator showed the same for the node's own disk.
- **Fix:** the inbox goes on while most of a backlog of under 64 KiB has crossed its links. Behind its own disk it goes on up to 8 KiB. Neither holds if a link's set rate explains the wait.
- **Test:** `TestLettersShareTheSyncsOfASlowDisk`. In the simulator, with writes of 1 s at the hub and a letter every 2 s from each home, the slowest letter took 35 s before and 4 s after.
- **Cost:** on a slow link with no set rate, a stall of the node's own disk can put 8 KiB of copies ahead of an urgent letter.
- **Weighed:** confirming a write before its head is synced would have brought back the unnoticed loss of a log's end. A letter still needs about four writes at a hub that is both ends' only friend.
