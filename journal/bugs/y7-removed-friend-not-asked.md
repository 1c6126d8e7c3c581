# Y7: a removed friend was not asked, though it alone held mail

**Found by** the tester `t-fix-copies`, on real processes, in the first fixes of F1 to F6.

**Cause.** It was retired on the copies of a dead friend.

**Fix.** Only friends that are answering count.

**Test.** `TestAFriendIsNotRetiredOnTheCopiesOfOneThatIsAway`.
