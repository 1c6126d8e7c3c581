# QC6: where room is short, the newest sent messages get no notes

**Found by** the tester `t3-page`, on real processes.

**Cause.** A note is refused for lack of room, and old ones give way only past 1 MiB.

**Not fixed, and not tried.** Old notes should give way to new ones, but not all go while a disk is full for a time. It has no test of its own.
