# X7: A cancel after a lost disk copied a body for each name

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** A letter was written whole, and cancelled in the same batch.

**Fix.** It is written with no body.

**Test.** `TestACancelAfterALostDiskCopiesNoBodies`, which failed without the fix.
