# What a mark cannot say (KB19, KB6)

**Found by** the search and the model, and on real processes by the tester `record`.

**How it shows.** A letter fits at no friend, and is read. If the disk is then lost, the letter is `unknown` (KB19). If it goes back to an image and reaches only a friend that was away, a reader can get the letter twice (KB6).

**Why.** The friend has only a mark. In one history that stands for this letter, and in the other for another sender's. Taking the letter again repeats it in the first, and `delivered` is false in the second.

**Tried.** Showing no entry before it has a copy. No mail can then be read behind a full friend, with no disk lost at all, and the tests of both faults stop at that. That harms more.

**KB19 is not impossible.** The tester `t-fix-copies` refuted the argument above: the friend is not the only witness. KB6 was not refuted.

**Fix.** `uncopied` now comes with a receipt that has the entry's key, and the sender stores it. After a loss it shows that, and sends the body again ahead of its later letters. The entry gets the old key as its
alias, as one from a late disk does, so a cursor sees it once. This needs no room at any friend, so it also covers entries behind a backlog that is still being copied.

**Not built.** A stub at the friend needs room there, and entries that wait for their bodies. Those would hold up the whole inbox while one sender is off.

**Still `unknown`.** `TestFullFriendsMakeNothingUnknown` is expected to fail, with the second of these.

- The letter was just arriving, so its sender had no receipt. Or its deadline had passed, and the body was dropped. Or it was to the node itself, or from 843aa44.
- A later letter of that sender had a copy. In one history the reader has had both, and in the other neither. Taking the first again breaks the order in the second.
- The node had worked on an image, or caught up twice. A cursor cannot then show whether it had the letter.

**KB4's rule stays.** A receipt is no copy of the body, and `delivered` lets the sender drop that.

**Cost.** A note of about 35 bytes at the sender for each such letter, and one field in a report and an item, which 843aa44 skips. If an acknowledgement had no copy and the sender had not heard of it,
a reader with no cursor sees the letter again after the loss, as it would one that had a copy.

**Tests.** `internal/node/receipts_test.go`, and `TestWhatFitsNowhereIsSentAgainAfterAWipe`, which asked for `unknown` before. `TestAnImageAndFullFriendsRepeatNothing` shows KB6.
