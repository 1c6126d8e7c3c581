# A read-only folder forgot a bulletin

**Seen** by a tester, on real processes: read_only_folder_forgets_a_bulletin.

**Cause.** Bulletins were saved only in the node's folder, though data/ was on a sound disk.

**Fix.** A save that fails there goes to `data/bulletins`. A start loads both, and a later bulletin outranks an earlier one in any order. That file is emptied once the folder takes a save again.

**Test.** `TestABulletinIsKeptInDataWhileTheFolderTakesNone`.
