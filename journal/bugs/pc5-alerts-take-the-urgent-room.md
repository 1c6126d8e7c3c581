# PC5: ordinary alerts used up the room for urgent mail

**Found by** the tester `t2-page`, on real processes. [A fix for lateness](an-alert-stops-on-a-full-disk.md) caused it.

**Cause.** Each short alert's letters could use the reserve, and many such alerts took it all.

**Fix.** That fix is undone.

**Test.** `TestOrdinaryAlertsLeaveTheRoomOfUrgentMail`.
