# What a mark cannot say (KB19, KB6): open

**Found by** the search and the model, and on real processes by the tester `record`.

**How it shows.** A letter fits at no friend, and is read. If the disk is then lost, the letter is `unknown` (KB19). If it goes back to an image and reaches only a friend that was away, a reader can get the letter twice (KB6).

**Why.** The friend has only a mark. In one history that stands for this letter, and in the other for another sender's. Taking the letter again repeats it in the first, and `delivered` is false in the second.

**Tried.** Showing no entry before it has a copy. No mail can then be read behind a full friend, with no disk lost at all, and the tests of both faults stop at that. That harms more.

**KB19 is not impossible.** The tester `t-fix-copies` refuted the argument above, by reasoning: the friend is not the only witness. A verdict without its body needs about 40 bytes, and often fits there. Or the node could show such an entry only once its sender has synced the entry's key, which needs no room at any friend. After a loss the sender would send the body again into its old place. Neither was built, as both need entries that wait for their bodies, and a change to the protocol. Mail to oneself has no such witness. KB6 was not refuted.

**Tests.** `TestFullFriendsMakeNothingUnknown` and `TestAnImageAndFullFriendsRepeatNothing` are expected to fail. The status now warns while any mail has only its mark.
