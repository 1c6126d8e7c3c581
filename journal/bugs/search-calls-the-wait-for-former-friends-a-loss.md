# The search called the wait for former friends a loss, and the status called them silent (F178)

**Found by** the search: `friends` 750200112 and 750200365, and `apps` 750700286 and 128.

**Cause.** Each is [the stated wait](../../docs/promises.md#former-friends) of a restored node, which the judge did not know. In the first two the card came back only after the loss, or 12 ms before it, so the friend had stored no copy since. One that has is no former friend, and never was taken for one.
The status gave the time since such a friend's answer as its silence.

**Fix.** If a failed run ends with a node that names a former friend, and that friendship did end, the search plays it again with an owner who gives that friend up. That run is judged as any other. The status only names such a friend, and `silent_s` is 0.

**Tests.** `TestTheSearchGivesUpFormerFriendsAsTheStatusSays` and `TestAFriendThatWasAddedAgainIsFormerOnlyUntilItHasCopiesAndNeverSilent`.

**Cost.** None.
