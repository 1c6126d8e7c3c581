# The tests of 0.6 that 0.7 lacked

153 names of tests and fuzzers are in 0c78beb7 and not in bf5794b4 (KC17). Each was traced to the commit that removed it, and compared by name with that commit's new tests and today's. Only three were read in full, so a case inside a test may still have gone.

| Count | Commit | What became of them |
|---|---|---|
| 106 | abbbd76b | The conversations' files became tables. See below. |
| 9 | a82c3c49 | Links to 0.4 are refused. Two were renamed, and seven tested what only such a link could meet. |
| 7 | 4a37d610 | The annex no longer writes notes, and these tested its room for them. |
| 3 | 9596b30c | Mail for nobody no longer goes to the owner, and no notice is sent. `nobody_test.go` has the new rule. |
| 3 | 3c5c7745 | Nor does a lost person's mail. |
| 3 | 724bbf3b | A repeat past a full cursor now follows a refusal. Each has a successor. |
| 3 | f55d6eb5 | An age says when it is in doubt. Each has a successor. |
| 3 | 9605aaff | Revocations moved to tables. `TestARenewalOutranks...` and `TestNoSerialOutranks...` follow them. |
| 2 | a86c79ca | One tested a sweep of the files. The other demanded conversations before the log is open, which showed erased ones. |
| 2 | eda7c466 | Two expected failures became the limit "A restored authority" (KC8). |
| 2 each | ba5156d7, 45e0b750, 3b822cda | Renamed or merged, with a changed rule or place of storage. |
| 1 each | f5f6e429, c2126bea, 6d859cb8, 30128a00, 1fe22e60, 9944e995 | Renamed. |

## The conversations

| What they tested | Today |
|---|---|
| Damage, short writes, syncs and sweeps of the files | There are no such files. The store's own tests cover the rows. |
| Notes, their room and their order | `TestConversationsOutliveTheirDiskInOrder`, and the tests of copies in `conversation` |
| Erasures across lost disks, old disks and given-up friends | `erase_test.go`, and `TestAnOldDiskBringsBackNothingErased` |
| Files of earlier releases, and the stand-in | `conversation/legacy` |
| Cancels, budgets, pictures, memory and full disks | A test each in `conversation` |
| `TestLimitLastCopyALostDiskTakesOnlyWhatWasFreedFromTheInbox` | Freed mail now has copies, so the limit is narrower. `TestTheNewestHaveCopiesAndTheRestStaysOnTheDisk` pins it. |
| `TestCallsEndWhileTheDiskHangs` | **It had no successor.** `TestThePagesCallsEndWhileAWriteHangs` now shows that on a real process, and passes. |
| `TestThePreviewsAreOfTheNewestSenders` | **Nor had this.** It is back. |
