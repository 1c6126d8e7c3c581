# KB22: a clock that was set forward while the node was off failed waiting mail early

- **Found by** the documents' own admission. The tester `t-fix-states` added that a kill or a power cut within 4 s of a step does the same.
- **Cause.** Only the time of day said how long the node had been off. That was argued to be all that it can know, but the argument needed its friends to have been off too.
- **Fix.** The witnesses that timed restarts for letters of 843aa44 now do so for all mail. A boot with a deadline ahead notes its friends' monotonic clocks. If every friend that ran on says that less time has passed than the
  time of day claims, only the time that they are sure of counts. A friend's clock is read every 6 hours, so a jump shows if it is over about 7 minutes and 2% of the time off.
- **Tests.** `TestAFriendShowsThatAClockWasSetForwardWhileItsNodeWasOff`. `TestTimeThatAFriendHasSeenPassCounts` guards the other side.
- **Cost.** One note of about 15 bytes a friend with a boot's first letter, after each restart of a friend, and every 6 hours. Each session with a friend is begun anew that often.
  If the only witness lies, or is a virtual machine whose clock stood still, time spent switched off is not counted, and mail can outlive its deadline by that much.

**What is left.** A node stops at 10:00 by its clock, and starts at 12:00. Its friends have restarted too, or are out of reach. In one history it was off for two hours. In the other it was off for a second, and its clock was set forward.
Its disk and all the monotonic clocks in reach are the same in both. A letter with a deadline of an hour must fail within 2 s in the first, and must not in the second. The node takes the first, since mail that is hours past its deadline
can do harm, and an early failure is at least explicit. Friends' times of day could outvote its own, but those of small boards are as often wrong, and 843aa44 does not give them.
`TestAClockThatIsSetForwardWhileTheNodeAndItsFriendsAreOffFailsNoMail` shows it.
