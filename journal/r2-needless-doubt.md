# A catch-up doubted for a friend that held nothing (R2, O1, R8)

**Found by** the testers `t-record` and `t-operator`.

**How it showed.** One lost disk made all waiting mail `unknown`, if the node had a half-added friend, a revoked one, or a removed one that an old list still named. For the last it first waited without end.

**Cause.** A keeper could not tell "never held" from "lost", and lists of friends had no age.

**Fix.** A node stores 64 bits for the names whose copies it has erased, so a keeper can say that it has never held a batch. Such a friend casts no doubt, but some other friend must be whole. A list says from which mark on a name is retired, and a friend that still names it with only lower marks is out of date.

**Tests.** `TestOnlyAFriendThatMayHaveHeldSomethingCastsDoubt`, `TestARevokedFriendCastsNoDoubtOnceOthersHaveWhatItHeld`, `TestAnOldListDoesNotMakeACatchUpWaitForARemovedFriend`. The three scripts hold.

**Cost.** A byte in two messages, which the earlier release skips. A keeper that has ever lost a disk, has new keys or has a store of an earlier release cannot say it. The last two did at first, which hid a loss (Y2, found by `t-fix-copies`; `TestNewKeysDoNotSayThatTheirNameHeldNothing`).

**Still open (Y6).** Such a keeper, or one that has dropped the node, casts doubt while it is in the settings, and a restored node waits for a friend that it removed after its backup. In another history that friend was taken on again while the others were off, and held the last batch. Only letters that are under way suffer. `TestAFriendThatDroppedTheNodeLongAgoCastsNoDoubt` is expected to fail.
