# An alert that was started again was ended by its lost first try (RC10)

**Found by** a tester, with `rc10_restarted_alert_is_ended_by_its_lost_twin.py`. An alert with a deadline of 30 s was lost with a disk, and started again for an hour.
When the first try turned up, its names expired.

**Cause.** Of two alerts with one id, `openAlerts` kept the earlier and forgot the later with its deadline.

**Fix.** The earlier keeps its place in the order, and a note gives it the later deadline. If it has already ended at its own, the later takes over.
Always keeping the later was ruled out: it would move the alert behind others that were started between the two.

**Test.** `TestALostFirstTryDoesNotEndAnAlertThatWasStartedAgain`.

**Cost.** One more kind of record. [CD4](cd4-restarted-alert-loses-its-terms.md) is the rest.
