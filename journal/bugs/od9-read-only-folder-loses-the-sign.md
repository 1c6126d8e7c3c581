# A folder that was read-only at a start lost the sign of the data disk (OD9)

**Found by** an operator's tester, on real processes, with `od9_read_only_folder_at_a_start_loses_the_sign.py`. Five letters from a blackout ended `unknown`, and were never sent.

**Cause.** A sign that could not be removed did not count, and the boot read it only once. In the second case the start could not empty the note of an orderly stop, and any sign that was not empty passed for raised.

**Fix.** On a read-only file system the sign of an absent disk counts. A sign that has an end is written anew.

**Tests.** `TestAFolderThatIsReadOnlyAtAStartMissesItsDisk`, `TestASignThatStillHasAnEndIsRaised`.

**Cost.** A node whose folder stays read-only, and whose disk is dead, may wait until a new one is mounted.

**Not changed.** The sign of a `data/` that a mount hides still does not count while the folder is read-only, since a folder that is always so could never be rid of it.
