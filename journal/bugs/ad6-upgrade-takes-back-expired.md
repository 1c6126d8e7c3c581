# AD6: the upgrade turned an alert's expired names back to unconfirmed

**Found by** a tester, on real processes.

**Cause.** 843aa44 seems to save such names as unsent, and to show them as `expired`. After any catch-up the log cannot vouch that an imported alert's unsent names had no letter, so each gets a cancelled one.

**Not fixed, and not tried.** To keep `expired` is right if the loss was older than the alert. If it was later, a lost letter may have arrived, and `expired` is false. `unconfirmed` is true in both.

**Cost.** Nothing has changed. It is a known issue.

**Tests.** `TestTheUnsentNamesOfAnOldCancelledAlertStayExpired` is the control, and `...AfterAnOldLoss` is expected to fail.
