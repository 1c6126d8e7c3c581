# An alert never left a full outbox

**Seen** by a tester, on real processes: accepted_alert_never_leaves_a_full_outbox (F97).

**Cause.** Lists of up to 16 names wrote letters to absent homes until the outbox was full, and admission did not ask whether a letter has room.

**Fix.** Once the outbox is three quarters full, a short list writes only to names that answer, as a long one does. A full outbox refuses a new alert with 429. One that was accepted may go 16 letters past the budget, so other mail cannot stop it.

**Test.** `TestAFullOutboxRefusesAnAlert`, `TestShortAlertsToAbsentNamesLeaveRoom`, `TestAnAcceptedAlertReachesANameThatReturnsToAFullOutbox`.
