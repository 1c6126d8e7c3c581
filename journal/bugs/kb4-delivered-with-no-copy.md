# KB4: a letter was called delivered, and went unread with one disk

**Found by** the search, seed 30090663, and on real processes by the tester `record`.

**Cause.** An entry that fitted at no friend became `delivered` once it was cancelled or past its deadline.

**Fix.** It is `delivered` only once it is acknowledged or copied. [F6](f6-copy-let-go-too-soon.md) has the promise that gives way.

**Test.** `TestMailAtFullFriendsIsDeliveredInTime` shows that cost, and is expected to fail. The script of KB4 holds.
