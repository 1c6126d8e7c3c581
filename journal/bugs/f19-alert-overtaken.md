# F19: a later message overtook an alert

- **Found by** the tester `clients`: `later_alert_overtakes_an_earlier_one.py`. Shelters got "evacuate now" and then "shelter in place", with an age of 0.03 s.
- **Cause.** An alert was a file and a loop in the daemon that made offers ([alerts.md](../alerts.md)). A name had no place in the order until its offer. F20, F21 and F22 have the same root.
- **Fix.** The outbox accepts the alert as records of the mail log. It writes the letters at the old pace, and always writes those that a name is owed before any later letter to it.
- **Not chosen.** Writing all letters at the 202 gives the order for nothing. By a count of bytes it puts 2.6 MB in front of all other mail for 50,000 names, in place of 0.6 MB, and the pace
  would need a further state in every queue. It was not built.
- **Also fixed** (tester `t-clients`, `long_urgent_alert_is_starved_by_an_older_one.py`): a long alert took every token of the urgent allowance, so a larger alert or urgent letter never left.
  Alerts now take strict turns, and have an allowance of their own.
- **Tests.** `TestAnAlertHasItsPlaceInTheOrderAndItsAge`, `TestALostAlertDoesNotFollowWhatAnImageHasSentSince`, `TestALongAlertHoldsUpNoOtherUrgentMail`.
- **Cost.** New records in format 3. A node that sends both alerts and urgent letters at full pace uses all that relays allow, so its resends go as ordinary mail. A new alert no longer goes ahead of an older one, but shares the pace.
- **Open.** Each letter has its own copy of the body. Once 48 MiB of them wait for names that are off, the rest of the list waits too. Letters should refer to the alert's body, which was not tried.
  `TestLargeBodiesForNamesThatAreOffHoldUpNoOtherName` shows it.
