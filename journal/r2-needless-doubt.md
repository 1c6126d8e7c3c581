# A catch-up doubted for a friend that held nothing (R2, O1, R8)

**Found by** the testers `t-record` and `t-operator`.

**How it showed.** One lost disk made all waiting mail `unknown`, if the node had a half-added friend, a revoked one, or a removed one that an old list still named. For the last it first waited without end.

**Cause.** A keeper could not tell "never held" from "lost", and lists of friends had no age.

**Fix.** A node stores 64 bits for the names whose copies it has erased, so a keeper can say that it has never held a batch. Such a friend casts no doubt, but some other friend must be whole. A list says from which mark on a name is retired, and a friend that still names it with only lower marks is out of date.

**Tests.** `TestOnlyAFriendThatMayHaveHeldSomethingCastsDoubt`, `TestARevokedFriendCastsNoDoubtOnceOthersHaveWhatItHeld`, `TestAnOldListDoesNotMakeACatchUpWaitForARemovedFriend`. The three scripts hold.

**Cost.** A byte in two messages, which the earlier release skips. A keeper that has ever lost a disk cannot say it.
