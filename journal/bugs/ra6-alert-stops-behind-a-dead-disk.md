# RA6: after a restart an alert stops behind a friend that only relays

**How it showed.** Found by the tester t2-record, on real processes. The only friend came back with a store that hangs. Letters got through, and the alert failed at its deadline.

**Cause.** An earlier boot's alert waited with no limit for a friend to say that the disk is not old.

**Fix.** It waits until a friend answers, or one whose link is up has been silent for 20 s.

**Cost.** A node cannot tell a plain restart behind such friends from an image that lacks a cancel. The alert now goes on in both, as a letter does. That takes an image and a second fault, where the stop took ordinary faults.

**Test.** `TestAnAlertGoesOnBehindFriendsThatOnlyRelay`. `TestAfterARestartAnAlertWaitsForAFriend` had asserted the stop, for a minute with the links up. It now has the links down for that minute, and up for 15 s.
