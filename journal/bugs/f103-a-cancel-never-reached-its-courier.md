# A cancel never reached its courier (F103)

**Found** by testers at 9ca07a8: `cancel_never_reaches_a_linked_courier`, `cancel_after_a_restart_never_reaches_the_courier` and `cancel_stops_at_the_first_courier`.

**Cause.** A cancel travelled only inside a new pouch, which needs the destination's key, and room and good will at each courier. A courier was also noted only once its reply came, so a lost reply hid it.

**Fix.** A courier is stored before any piece goes. A cancel voids all holders in the log, and each gets a withdrawal until it answers, also after a restart. A courier keeps a recall on its shelf until those that it names have answered.
A withdrawal's version lies between the old pouch's and the next one's, so a late copy of it drops nothing new. The outbox names those that have not answered.

**Cost.** The other letters for that name are withdrawn too, and must cross again; the outbox does not call them carried meanwhile. Each pouch takes one more record for each courier.

**Left.** The sender does not learn whether a courier's own couriers have heard. A sender on 9ca07a8 sends no withdrawal.

**Tests.** `TestACancelReachesCouriersThatTakeNoNewPouch`, `TestACancelReachesCouriersThatWereOffThoughAllRestart`.
