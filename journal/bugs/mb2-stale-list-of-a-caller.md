# MB2: a removed friend's call kept a node closed

**Found by** the tester `t3-mesh`, on real processes. [The calls of newer friends](f1-catch-up-voids-unseen-mail.md) caused it. After a lost disk the node waited without end for a friend that had been removed and scrapped.

**Cause.** Another removed friend called with an old list, and the catch-up waited for every name on it. Nothing dated that list, as 843aa44 had made the removals.

**Fix.** A caller's list names further friends only to a restored node, whose settings may be older than it.

**Test.** `TestARemovedFriendsListMakesNoCatchUpWait`. **Cost.** After an image, a second newer friend is heard only once it calls itself. A restored node can still wait in that way, and names the friend to give up.
