# A passing refusal cost up to an hour (F106)

**Found** by a tester at 9ca07a8: `willing_courier_is_not_asked_again` (76 s), `returning_node_gets_carried_mail_in_ever_slower_rounds` (156 s) and `upgrade_old_friends_keep_mail_from_a_courier` (45 s).

**Cause.** An offer that was declined rested as long as a pouch that had crossed whole. A silent friend kept its place among the four.

**Fix.** A declined offer pauses its peer for 1 to 20 s, and any acceptance ends the pause. A friend loses its place after one silent round. The scripts take 17, 5.5 and 30 s, on real processes.

**Cost.** One offer and reply every 20 s for each unwilling peer. That was not measured on a radio.

**Test.** `TestCouriersGoByTodaysSettings`, whose last step asks after 20 minutes.
