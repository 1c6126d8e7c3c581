# X6: Finished alerts filled a small disk

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** The newest 16 stayed whatever their size.

**Fix.** They take an eighth of the disk at most.

**Test.** `TestFinishedAlertsGiveASmallDiskBack`, which failed without the fix.

**Cost.** Fewer than 16 alerts may be listed on a small disk.
