# A jump of the clock outlasted friends that stayed on (Z2-3)

**Found by** a tester, with `clock_ahead_outlasts_friends_that_stayed_on`. Mail stayed nine minutes too old, and expired early.

**Cause.** Two rules against [counting an outage twice](two-witnesses-counted-one-outage-twice.md) were too broad. No witness could take time from a note that shared a friend with a later one, though the jump came after both.
And a correction that spared one boot spared all earlier ones.

**Fix.** Notes that friends tie together lend each other their witnesses. The correction goes to the last of them, and is bounded by the gaps since that. It spares just the boots that another correction has covered.

**Tests.** `TestAWitnessTakesAwayAJumpThoughTheFriendOfALaterBootIsGone`, and `TestFriendsThatStayOnTakeAwayEveryJump`, which draws 2,000 histories of up to eight boots and three friends.

**Wrong guess.** Following ties only forwards passed both scripts, but made mail minutes too young in some of those histories. Two notes can be tied through an earlier one.

**Cost.** A correction's record can have more marks.
