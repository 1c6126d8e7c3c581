# An alert never left a full outbox

**Seen** by a tester, on real processes: accepted_alert_never_leaves_a_full_outbox.

**Cause.** Admission did not ask whether a letter has room.

**Fix.** It gets 429.

**Test.** `TestAFullOutboxRefusesAnAlert`.
