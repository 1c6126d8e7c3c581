# PC9: the cancel of a long list filled a small disk, and urgent mail got 507

**Found by** the tester `t2-page`, on real processes. [LB3's fix](lb3-restarted-alert-says-expired.md) caused it.

**Cause.** On a node that had ever caught up, each unsent name got a cancelled letter, in the room for urgent mail.

**Fixed in part.** Such names are [only queried](pc2-cancel-spoils-the-next-list.md). Where cancelled letters remain they take ordinary room, and can fill that.

**Tests.** `TestACancelAfterAnOldLossTakesNoRoom` and `TestTheCancelOfAnAlertThatOutlivedADiskLeavesTheRoomOfUrgentMail`. `...TakesNoRoom` is expected to fail for such an alert.
