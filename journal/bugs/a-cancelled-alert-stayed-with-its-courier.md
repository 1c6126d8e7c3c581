# A cancelled alert stayed with its courier

**Found by** a tester, with `cancelled_alert_stays_with_its_courier`. `outbox` named no courier, and one then delivered the alert.

**Cause.** Only the call that cancels one message told the couriers. An alert's cancel did not. By reading, nor did the cancels that the node makes by itself:
for a person whose tray stays full, to keep the order after a lost disk, or for an alert that was cancelled while it was lost.

**Fix.** The outbox tells its carrier (`Outdated`) in the two places where a pending letter can stop before its deadline, `cancel` and `lapse`.
The carrier opens after the outbox, so it heeds the calls of a start once it is open.

**Cost.** Those cancels now also withdraw the pouch, and its other letters go again.

**Test.** `TestCouriersHearThatAnAlertIsCancelled`.
