# A restore on a spare that had stood in before lost mail (O2)

**Found by** the tester `t-operator`, with `restore_on_a_used_spare_loses_mail.py`. The node opened on the spare's old store, and three accepted letters got 404.

**Cause.** `restore` left `data/` and `data.mark` trusted, though it means that the node may have run elsewhere.

**Fix.** It leaves the sign `restored`, unless the node is running. The next start then catches up from all friends.

**Tests.** `TestARestoreLeavesItsSignUnlessTheNodeIsRunning`, `TestARestoreEndsTheTrustInAStore`.

**Cost.** A restore that only puts back one lost file of a stopped node makes it wait for all its friends once.
