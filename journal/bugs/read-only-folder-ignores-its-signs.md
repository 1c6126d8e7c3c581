# A read-only folder hides a restore, or a lost disk

**Found by** a tester: `read_only_folder_ignores_a_restore` and `read_only_first_run_hides_a_lost_disk`. The node opened without its mail, and an accepted letter expired a day early.

**Cause.** A sign that could not be removed was ignored for the whole run. That is the unsafe side for `restored`, and it left `never-run` in place for a later start.

**Fix.** `restored` always counts, and the store's stamp shows that it has counted once. The first write after the folder becomes writable removes the signs and makes the mark.

**Left.** A folder that is writable only between runs keeps `never-run` until the next start.

**Tests.** `TestARestoreCountsOnceInAReadOnlyFolder`, `TestAFolderThatBecomesWritableLearnsOfTheFirstRun`. **Cost.** One `access` call for each write while the folder is read-only.
