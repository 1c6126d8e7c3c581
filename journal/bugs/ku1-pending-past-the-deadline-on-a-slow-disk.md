# KU1: letters stayed pending past their deadlines on slow disks

- **Found by** the third run of 40,000: 15 letters, on machines whose commits took 8 and 11 s. The simulator shows it with `--sync-ms 4000` on 200 calm nodes: 63 such letters.
- **Cause.** A failure shows once its lapse is on the node's own disk. That write queued behind two syncs for each friend's log, and the notes of waiting letters kept all of those busy.
- **Fix.** [Waiting writes share their syncs](../one-commit-for-all.md), so a lapse waits for the commit under way and its own. The same run then has no such letter.
- **Test.** `TestAFailureWaitsForNoMoreThanTheCommitUnderWayAndItsOwn`. With syncs of 1 s and twelve friends it takes 4.5 s, and 28.5 without the shared file.
- **Still open.** Two syncs of 1 s take the promise's 2 s by themselves, so only a lapse that is written ahead could keep it. The wait is more than that: `TestAFailureIsShownOnTimeOnASlowDisk`. These ways were only reasoned, and none was built:

| Way | Why not |
|---|---|
| Show the lapse from memory | After a power cut and a start in 1970 the letter would be pending again. Its cursor would also pass for the sign of an old disk. |
| Lapse early by the time of two commits | A letter with a short deadline would never leave a slow node. |
| Write the lapse ahead, and show it at the deadline | It looks sound, but needs a new kind of record, and a rule in the model for a letter that is delivered in between. The feed is in the log's order, so a cancel would wait behind it. |
