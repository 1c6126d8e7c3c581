# An ordinary alert sent an urgent one past the allowance

**Found by** a fixer, by reading.

**Cause.** Each letter has those written first that earlier alerts owe its name. Behind a long ordinary alert, thousands of urgent letters so left at once, and used up what relays allow the node's other urgent mail.

**Fix.** Those letters keep their mark and travel as ordinary mail, which is what relays made of most of them. To have the ordinary alert wait instead would delay both by minutes on an idle network.

**Cost.** On a loaded way such a name gets the urgent alert at the pace of ordinary mail. After a restart all urgent letters that wait are hurried, as before.

**Test.** `TestALongOrdinaryAlertHurriesNoUrgentLetterPastTheAllowance`.
