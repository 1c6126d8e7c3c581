# The time of day ended and renewed invitations (F78, F81)

- **Found by** a tester: expired_invitation_makes_a_friend_after_a_blackout, setting_the_clock_ends_invitations.
- **How it showed.** An expired invitation made a friend after the date went back. A new one vanished when the date was set right.
- **Cause.** The porter went by the time of day, and saved no expiry.
- **Fix.** Its book has a clock that never steps, and counts time spent off as mail does. Each end and each step is saved, in room that is set aside, and with a time limit so that a hung disk holds up no status. A node that comes back with an old date cannot know that its invitation ran out meanwhile, so the other node's own invitation says that.
- **Test.** `TestNoStepOfTheClockEndsOrRenewsAnInvitation`, `TestAnInvitationThatExpiredInABlackoutMakesNoFriend`, `TestTheBookOf9ca07a8KeepsItsInvitations`, `TestAYesWhoseSaveFailedIsTakenOutOfTheFile`.
- **Cost.** A look every 2 s while any invitation is listed, and a write every 10 minutes while one is open. Friends do not correct this clock: with a wrong date at a start, an open invitation is listed for too long, or ends early.
