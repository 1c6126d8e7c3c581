# X3: After a lost disk, an alert expired early for names on an earlier list

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** A forgotten alert's letter passed for a later one.

**Fix.** An alert stays while a later one is owed to a name that it has written to.

**Test.** `TestAForgottenAlertCancelsNoLaterOne`, which failed without the fix.
