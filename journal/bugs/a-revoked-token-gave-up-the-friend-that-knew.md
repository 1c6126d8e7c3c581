# A revoked token gave up the friend that knew of it (F137, W30, W39, W43)

- **Found by** two testers. On an image with `data/` emptied, a revoked token gave a friend up and then read mail. And a home with only a phone could neither send nor read while half open, and was told "New mail flows".
- **Cause:** a dormant token was refused only for mail. A folder that survived and an image with a revoked token look alike, so the token alone can never be enough, and Give up was the phone's only way on.
- **Fix:** such a token changes nothing, whether the node is half open or closed. `POST /v1/sign-in` gives a new one for proof of the node's key: a backup, or `node.key` from the card. The page says why it is refused, that older messages wait, and that removing a friend does not end the wait.
- **Test:** `revoked_token_gives_up_the_friend_that_knows_of_it`, `TestAnOldTokenChangesNothingAtAClosedNode`, `TestAHomeWithOnlyAPhoneSignsInAgainInABrowser`.
- **Cost:** a home with no backup needs a computer that reads its card, or waits for its friends.

## Other proofs of holding the machine

These were only reasoned.

- **Pulling the plug when the page asks.** A storm does that too, and a revoked phone can keep asking. It also needs a note that outlasts the restart.
- **The setup link.** It is in the history of the very phone that may be revoked, and joined nodes have deleted it.
- **A marker file on the card.** It takes the same computer as `node.key`, and is one more kind of state.

A node that has no friend takes an earlier token's changes, or a new home that has restarted could never add its first friend. A first form asked whether it waits for one, which it does not while its own disk fails (`revoked_token_changes_friends_while_the_disk_takes_no_writes`).
