# A catch-up doubted for a friend that held nothing (R2, O1, R8)

**Found by** the testers `t-record` and `t-operator`.

**How it showed.** One lost disk made all waiting mail `unknown`, if the node had a half-added friend, a revoked one, or a removed one that an old list still named. For the last it first waited without end.

**Cause.** A keeper could not tell "never held" from "lost", and lists of friends had no age.

**Fix.** A node stores 64 bits for the names whose copies it has erased, so a keeper can say that it has never held a batch. Such a friend casts no doubt, but some other friend must be whole. A list says from which mark on a name is retired, and a friend that still names it with only lower marks is out of date.

**Tests.** `TestOnlyAFriendThatMayHaveHeldSomethingCastsDoubt`, `TestARevokedFriendCastsNoDoubtOnceOthersHaveWhatItHeld`, `TestAnOldListDoesNotMakeACatchUpWaitForARemovedFriend`. The three scripts hold.

**Cost.** A byte in two messages, which the earlier release skips. A keeper that has ever lost a disk, has new keys or has a store of an earlier release cannot say it. The last two did at first, which hid a loss (Y2, found by `t-fix-copies`; `TestNewKeysDoNotSayThatTheirNameHeldNothing`).

**A friend that has dropped the node (Y6, found by `t-fix-copies`)** cast doubt for as long as it was in the settings. When it erases a whole shelf it now keeps the highest mark, and gives that with its refusal (`keeper/tombstone.go`). A catch-up that reaches the mark has lost nothing there. That costs about 30 bytes for each of the last 64 former friends. Tests: `internal/node/dropped_test.go`.

**Still open.** A friend that lacks the node's card and has lost a disk cannot know what it held. In one history that was nothing. In the other it was a friend while the rest were off, held the last batch, and was restored from an older backup. Its answer and all others are alike. Only letters that are under way suffer (`TestAFriendThatDroppedTheNodeAndThenLostItsDiskCastsNoDoubt`). `TestAFriendThatWasOneAgainAndThenLostItsDiskCastsDoubt` plays the second history, in which a catch-up with no doubt gives the reader a letter twice. For the same reason a restored node waits for a dead friend that it removed after its backup: it may have been added again.
