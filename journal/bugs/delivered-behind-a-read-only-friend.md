# `delivered` went back to `pending` after one lost disk (F68, KL3)

**Found by** a tester, with `kl3_delivered_goes_back_to_pending`.

**Cause.** While no friend could write, an outcome was shown from the node's own disk, though a friend held the letter.

**Fix.** The sender then writes no `delivered` for a letter that has a copy. It sets the letter aside, as with a full disk, so later mail goes on. The wait ends if the destination is short of room for verdicts.

**Not taken.** Holding back the outcome once written. Outcomes are shown in order, so a node behind a dead disk would show none at all.

**Test.** `TestALetterWithACopyIsNotDeliveredWhileNoFriendCanStoreThat`. The model was not changed.

**Cost.** Such a letter stays `pending`, and then `unconfirmed`, until a friend can write. A tester (a model) showed that this breaks the 30 s for an outcome, with one fault (`read_letter_fails_behind_a_read_only_friend`, open). The fix stays, since that state is true and the old one was taken back.

**Why both scripts cannot hold for every letter.** Say that `delivered` is shown while the friend is read-only. The destination then goes off, the friend restarts, and the sender loses its disk.
All that is in reach is now as if the friend had only restarted, and the letter had never left. `TestLimitLastCopyNothingShowsThatALetterArrivedWhileNoFriendCouldWrite` plays both.
In that second past the node must answer `pending`, and `failed` by the deadline. So it takes `delivered` back in the first. What the destination stores is out of reach.
The other way out is 503 for every waiting letter after such a catch-up, until its destination is on. That breaks the promise on deadlines in a far commoner case.

Showing `delivered` from the deadline on would pass both scripts, as their deadlines differ. It would be taken back in the same way.

**What it leaves.** `delivered` can still revert for more than 64 letters while friends have room only for marks, if the outcome is the first write that a friend fails, or if the letter has no copy either.

## It threw carried receipts away

**Found by** a tester: `carried_receipt_is_thrown_away`. The sender skipped the verdict, and told the courier that it had it. The letter stayed `pending` after the repair.

**Fix.** The courier is told to come again. Its offers are declined until a friend can write, since it repeats an offer within 20 s and a transfer ever more seldom. The same now goes for a sender with no room.

**Test.** `TestACourierKeepsAReceiptUntilAFriendOfTheSenderCanWrite`.

## Friends with room only for marks

**A second attempt** made the same wait apply while no friend has room for an outcome. In the simulator the letter then stayed `pending`, and 400 seeds aimed at disks showed nothing new.
It was taken out again. One full friend would break the 30 s for an outcome, which `TestADestinationKeepsAVerdictUntilItsOutcomeHasACopy` demands. And by reasoning, a friend that is full of this node's letters is freed only by their outcomes.

**Fix.** The [gist of a mark](a-backlog-ended-the-era.md) names up to 64 delivered letters that have a copy while their outcomes have none. A catch-up settles them again as it opens. Nothing waits.

**Test.** `TestDeliveredOutlastsALostDiskBehindAFriendWithRoomOnlyForMarks`. It replaces `TestLimitLastCopyAnOutcomeWithNoCopyIsAskedForAgain`, which demanded the revert, and plays both of its pasts.

**Cost.** A few bytes for each such letter on each mark.
