# A borrowed age was never corrected (X2-7)

**Found by** a tester (a model), on real processes: borrowed_age_hides_a_bulletin_though_a_friend_stayed_on. A router with a fast clock gave a home a bulletin. When a witness corrected the router, the home still hid it.

**Cause.** Since [an earlier fix](a-clock-hid-a-bulletin.md), a node took no lower guess once it had seen the bulletin end.

**Fix.** It still takes one from the run that lent the guess. That is the same rule as the lender's, one link further on.

**Rejected.** Knowing the lender by its name. After a restart with a clock that stood still, its lower age is no correction.

**The limit.** The home hears a lower guess only from a friend that has restarted, and that never met it before. Either the lender's clock was fast, or this friend's stood still. The home gets the same bytes, and keeps its guess. The manual says so.

**Test.** `TestOnlyItsLenderCorrectsAGuessThatHasEndedABulletin` has both.
