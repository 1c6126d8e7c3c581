# PD5: small trims of notes let delivered mail fill a disk

**Found by** a tester of the fix to [PC8](pc8-trims-of-notes-hold-up-mail.md), which caused it, on real processes. (O1)

**How it showed.** With 120 KB of notes, a round trip of 0.6 s and a flood of large letters, a disk of 10 MiB gave 507 for 25 s.

**Cause.** A trim took 4 KiB of notes at most, and each waited for its copy behind the flood. No dead mail behind the notes was freed meanwhile.

**Fix.** That limit is dropped while the log is 1 MiB over twice its live records.

**Cost.** By reasoning, PC8 is back for one round on a thin link after that much mail is freed at once. The README says so, and no test plays it.

**Test.** `TestNotesKeepNoDeliveredMailOnASmallDisk` failed before.
