# A carried alert kept its old deadline

**Found by** a tester, with `carried_alert_keeps_its_old_deadline`. `outbox` said that the node could be switched off, and the home never got the corrected alert.

**Cause.** A pouch is sealed anew when its plan changes, and a plan has no times.

**Fix.** A later deadline has the pouch sealed anew. No courier is named until it has the new one. Taking the old one back first [left a gap](a-correction-took-mail-from-its-courier.md).
A start gives such a letter its deadline again, and takes nothing back for that.

**Cost.** A correction makes the pouch cross again.

**Test.** `TestCouriersGetTheDeadlineOfACorrectedList`.
