# F20: a cancelled alert still arrived

- **Found by** the tester `clients`: `cancelled_alert_still_arrives.py`, `cancel_of_one_alert_stalls_another.py`, `cancel_of_an_old_list_cancels_the_new_one.py` and `alert_under_way_is_forgotten_and_cannot_be_cancelled.py`.
- **Cause.** The cancel set a flag. The loop then cancelled one letter for each round trip, by an id that alerts with one key share, and rested twenty times as long. The 17th alert pushed out one that was pending.
- **Fix.** A cancel is one record and the lapses of all pending letters, in one event, and is answered once they are confirmed. It may use the reserve. It spares a letter that another alert still wants.
  An alert that is under way is kept, up to 256 of them.
- **Not chosen.** 429 once 16 are under way: one home that is off would shut off all alerts for a day (tester `t-clients`, `one_full_inbox_refuses_all_new_alerts.py`).
- **Tests.** `TestACancelledAlertStaysCancelled`, `TestACancelSparesAnotherAlertWithTheSameKey`, `TestOnlyAnAlertThatIsThroughIsForgotten`, `TestCancellingAnAlertSaysWhetherThatCameInTime`.
- **Cost.** The list can have more than 16 alerts. A cancel of 50,000 pending names took 0.16 s on real processes.
- **What stays.** An alert that starts after the cancel, with the same key and body, shares the letters that were cancelled, and shows those names as failed.
