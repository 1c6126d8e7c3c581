# OB7: a node that stayed closed on another's early store erased the copies in it

**Found by** the tester `t3-operator2`, on real processes. The store had the only copy of a third node's unread mail.

**Cause.** [The check of the owner](f5-another-nodes-data.md) stopped only the node's own log. Its keeper erased the shelves of all who were not its friends.

**Fix.** It erases no former friend's shelf until the store is known to be the node's.

**Test.** `TestAStoreThatFriendsDisownKeepsItsCopiesForOthers`. **Cost.** None.
