# `delivered` went back to `pending` after one lost disk (F68, KL3)

**Found by** a tester, with `kl3_delivered_goes_back_to_pending`.

**Cause.** While no friend could write, an outcome was shown from the node's own disk, though a friend held the letter.

**Fix.** The sender then writes no `delivered` for a letter that has a copy. It sets the letter aside, as with a full disk, so later mail goes on. The wait ends if the destination is short of room for verdicts.

**Not taken.** Holding back the outcome once written. Outcomes are shown in order, so a node behind a dead disk would show none at all.

**Test.** `TestALetterWithACopyIsNotDeliveredWhileNoFriendCanStoreThat`. The model was not changed.

**Cost.** Such a letter stays `pending`, and then `unconfirmed`, until a friend can write. A tester (a model) showed that this breaks the 30 s for an outcome, with one fault (`read_letter_fails_behind_a_read_only_friend`, open). The fix stays, since that state is true and the old one was taken back. Storing the outcome at the destination might end both, and was not tried.

**What it leaves.** `delivered` can still revert if friends have room only for marks, if the outcome is the first write that a friend fails, or if the letter has no copy either.
