# Errors that ended the node, or its relaying (F41)

**Found by** the testers `disks` and `guards`, with five scripts, and by reading every error that could leave `Run`.

| Cause | Fix | Test |
|---|---|---|
| A restart within the process read the settings again, and ended on an error. | The next boot has the key, friends and notices of the one before, and reads the folder in the background. | `TestANodeOutlivesItsWholeFolder` |
| Only some errors of opening the store were tried again, and none of the look for format 1. | All of the opening is tried again. Only before the first relaying does an error that needs the owner (permissions, format, another's data) end the process. | `TestANodeRelaysWhenItsDataFolderCannotBeRead` |
| The notices and conversations were read before the relay and the API began, where no signal could end the wait. | They are read with the store. `Run` waits at most 4 s for anything after SIGTERM. | `TestANodeRelaysWhileAnyFileOfItsDataHangs` |
| One failed `accept` or `recvmmsg` ended the node. | Both are tried again after a pause. | `TestANodeOutlivesErrorsOfItsSockets` |
| A restart waited for the old boot's writes, however long they hung. | Only the opening of the store waits for them. | `TestANodeRelaysWhenAReadHangs` |

**A wrong turn.** With the settings in memory, a node whose whole folder had gone made a new `data/` in the empty place. It now waits for its key's file to be back.

**Cost.** The page's conversations answer 503 until the store is open. A new `listen` or `api` no longer takes effect by chance at such a restart.
