# An older release ran on a newer store (F33)

**Found by** the tester `operator`, with `upgrade_second_release_runs_on_new_store.py`. 245135b started on a store that 843aa44 had written, showed an
empty inbox, and accepted five messages that then vanished.

**Cause.** 843aa44 added a state record that 245135b skips, and kept the name `store-2.db`. That name is all that the releases check.

**Fix.** Format 3. Before its first write the store makes and syncs an empty `data/store-3.db`. e73af8b, 245135b and 843aa44 each exit 1 on such a
folder (tried with the real programs). The logs stay in `store-2.db/`, so the whole migration is one new name: a power cut leaves it or not, it needs no block,
and a read-only store is read as it is. With no inode left, the cache or else the reserve gives up its own.

**Considered.** Renaming the folder to `store-3.db`. But 245135b and 843aa44 build a new `store-2.db` and delete `data.mark` before they refuse, if they
see a `store-1.db` and no `store-2.db`. And an older store that is put back would then lie beside the newer one, where now it takes its place,
is seen to be old or a copy, and is merged by a catch-up.

**Tests.** `TestEarlierReleasesAreKeptOut`, `TestAPowerCutAtEveryStepOfTheUpgrade` and the other tests of released stores in internal/store;
`TestTheFoldersOfTheLastReleaseOpenWhole`, on a new fixture that 843aa44 wrote.

**Cost.** There is no way back to 843aa44. Whoever deletes the empty file lets an older release in until the next start.
