# QC5: the stand-in brings back what was erased, if the folder was read-only at the join

**Found by** the tester `t3-page`, on real processes. [OC2's fix](oc2-late-disk-hides-conversations.md) caused it.

**Cause.** The stand-in could not be emptied, so the next start joins it again.

**Not fixed, and not tried.** The book could note in its own file which stand-in it has joined. It has no test of its own.
