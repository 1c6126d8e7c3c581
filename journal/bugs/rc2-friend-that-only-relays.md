# RC2: a friend that relayed without its store stopped all mail to a sound node

**Found by** the tester `t-core`, on real processes, with a bad inode and with a disk that hung at the start.

**Cause.** Receipts stood in for copies only once friends had said that they can store nothing. A node with no store says nothing.

**Fixed in part.** A friend that is linked and has been silent for 22 s counts as one that cannot write. Receipts rest on nothing that such a friend remembers.

**Open.** The node still takes no mail after a restart until a friend answers, and says `expired` only with every friend's word.
In one history its disk is sound. In the other it is an old image, and the newer batches lie on the disk that the friend cannot read yet. The node sees the same silence in both.
To go on would take a letter twice in the second, or call one `expired` that was read. So K1 is kept, and T3 and T4 give way.

**Cost.** The known issues of friends that cannot write now also apply behind a link that carries no answer for 22 s.

**Test.** `TestMailIsTakenBehindFriendsThatOnlyRelay`. The two others in that file are expected to fail.
