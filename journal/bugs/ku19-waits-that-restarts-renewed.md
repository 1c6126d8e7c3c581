# KU19: a new friend was logged late, and a shrunk network stayed cut off

Both were **found by** [a second reading](../second-reading-of-roles-and-notes.md).

| Cause | Fix | Test | Cost |
|---|---|---|---|
| A friend that was added in a node's first 10 minutes waited behind a long list of unlogged ones. | Those that are new since the start are paced by themselves. | `TestANewFriendWaitsBehindNoLongListToBeLogged` | None. Slow links wait as before. |
| The 30 days after which a small network counts as shrunk began afresh at each start. | The time is saved with the usual size. | `TestANetworkThatStaysSmallHasShrunkThoughItsNodeRestarts` | A small write every 6 hours while cut off. Shorter runs do not count. |
