# A friend answered a catch-up while a mount hid its copies (OD1)

**Found by** an operator's tester, on real processes, with `od1_disk_mounted_over_a_friends_copies.py`. [LC5's fix](lc5-two-mounted-disks-wait-for-each-other.md) caused it. After one lost disk a reader got mail out of order, and a letter with two copies was `unknown`.

**Cause.** That fix had the keeper answer from the mounted disk, though its latest shelves lay under the mount.

**Fix.** It is silent again, except to a catch-up whose own store is hidden too, which the ask now says. Such an asker does not open on the answer: that admits a loss, so it waits for its own hidden store, and says so.

**Test.** `TestACatchUpWaitsForAFriendWhoseCopiesAMountHides`. `TestTwoFriendsWhoseDisksAreBackDoNotBlameEachOther` holds LC5.

**Cost.** One more byte in such an ask. A friend's catch-up waits until this node has opened, on either store.
