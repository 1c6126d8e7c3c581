# An inherited alert kept out all mail

**Seen** by a tester, on real processes: upgrade_under_an_alert_refuses_all_mail (F100).

**Cause.** 891f273 wrote a letter for each absent name. After the upgrade those counted against the whole memory budget, the urgent part too.

**Fix.** Alerts' letters from earlier boots count for at most eleven sixteenths of it. So new mail can take five sixteenths more than they already do.

**Test.** `TestLettersOfAnEarlierBootsAlertKeepOutNoMail`.
