# New batches were stored under an old farewell

- **Found by** `search --aim apps`, seed 649000562. The judge called it a loss, as delivered mail stayed unread. The status spoke of former friends, though the node had all its friends and had restored no backup.
- **Cause.** The node removed a friend's card, and later added it again. The friend stored the node's next messages first, and would have cleared its note of the farewell in a later write. It went down in between.
  After the node's lost disk, the friend so reported a farewell that was no older than its copy. A catch-up takes that for a removal that its settings do not know of, and waits for a later friend.
- **Fix.** A keeper notes an owner's return before it stores anything from it, so both are in one write, with the return first. That covers a lapsed copy too.
- **Test.** `TestNoBatchOfAnOwnerThatIsBackIsStoredUnderItsFarewell`.

## The other seeds that never settle

Twenty-seven more were shrunk. Aimed at friends, they are 1650, 1802, 4181, nine of 2,000 from 646000000, six of 2,000 from 666000000, and five from 850000000. Aimed at the applications, they are 649001092, 649001781, 669000675 and 669000928.
Each restores a backup, and a card was removed between the node and the friend that has its latest copies. That is [the wait for former friends](a-card-removed-during-a-restore.md), and each node's status says so.
Played on with those friends given up, none has a loss, a wrong answer or mail that never settles.

Seven of eight in 2,000 from 686000000 are the same. In the eighth, 686000599, no backup is restored. The node removes a friend, loses its disk together with its only other friend, and has the card added again while it is off.
No list that knew of the removal is left, so its settings look like old ones. The copy that it finds is indeed old, and giving that friend up ends the wait. Keeping retirements in the node's folder might spare it, and was not tried.
