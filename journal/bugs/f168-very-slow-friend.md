# A friend with writes of just over 15 s stopped all mail

**Found by** a tester, with `friend_with_a_very_slow_disk_stops_all_mail` (F168).

**Cause.** A write that had counted as hung left the label unsaved, so another followed at once. The keeper answered only in the last moment of each, and its owner never asked just then.

**Fix.** After a late write a shelf cannot write until one ends in time. It answers meanwhile, and keeps its session.

**Test.** `TestAFriendWhoseWritesAreJustTooSlowStopsNoMail`, `TestAFriendWhoseWritesAreJustTooSlowLetsACatchUpEnd`. The script's catch-up ends after 17 s.

**Cost.** After a stall, copies wait for one write of the label, as before.
