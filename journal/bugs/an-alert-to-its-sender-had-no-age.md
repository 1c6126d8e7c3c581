# An alert to its own sender had no age

**Seen** by a tester, on real processes: own_alert_shows_too_low_an_age (F99).

**Cause.** A letter to the node itself was entered with an age of 0, however long its alert had waited for room.

**Fix.** It has the time since its offer.

**Test.** `TestAnAlertToItsOwnSenderHasTheAlertsAge`.
