# CA11: a late cancel of an alert exits 0

**How it showed.** Found by the tester t2-clients, on real processes. `cancel` exited 0 when every name had the alert.

**Cause.** Only `--wait` looked at the counts.

**Fix.** It exits 1 if some have it and none was left to stop.

**Cost.** None.

**Test.** `TestCancellingAnAlertSaysWhetherThatCameInTime`.
