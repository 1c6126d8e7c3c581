# Mail at a friend that was given up waits for the other friends (KS4, open)

**Found by** the search, in `all` 995000585. That seed no longer shows it, so `TestAFriendThatWasGivenUpBringsBackItsMailWhileAnotherIsAway` does.

**Cause.** Only a catch-up can keep what such a friend brings, and a catch-up needs every friend.

**Tried:** beginning that catch-up at once, now that a node can be half open. The node then hides all its unread mail and turns its tokens off until the absent friend is back, and the mail that it went for stays hidden too.
The seed went from 191 letters delivered of 191 accepted, to 88 of 116, with 16 `unknown`.

**What is left to try.** A term that only adds the returned batches, and that the friends in reach are enough for. The second proposal of a half-open catch-up is of that kind. It needs the model first: an absent friend may hold an acknowledgement of those letters.
