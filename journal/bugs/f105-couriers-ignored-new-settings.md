# Couriers ignored new settings (F105)

**Found** by a tester at 9ca07a8: `removed_courier_still_gets_new_mail`, `courier_for_nobody_takes_new_mail` and `newly_named_courier_gets_no_carried_mail`.

**Cause.** Settings were read once, when a pouch was first given or taken. Earlier holders got every later pouch, as that was how cancels went.

**Fix.** Each review, and each release, asks who may carry today. A shelf matches its onward jobs to the settings, and takes no pouch from one that it does not serve, however small.

**Cost.** None seen. **Test.** `TestCouriersGoByTodaysSettings`.
