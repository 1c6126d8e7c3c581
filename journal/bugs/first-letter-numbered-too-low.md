# A first letter expired at once on a working path (F68, KL24)

**Found by** a tester, with `kl24_first_letter_expires_on_a_working_path`. A node loses its disk twice, together with its only friend, which the second time comes back from an image.

**Cause.** The new term was below the lost one, so the letter's number was below its destination's last. The sender learnt that from the first answer, and failed the letter.

**Fix.** Letters of this boot were offered after all of any lost term. If none to that name can have left, they are written again in order, with new numbers.
One with no key gets a tag that spells its old number, so both ends keep its id. A replay drops the old record by that tag.

**Not taken.** Setting the bit for a loss in every term that no friend has run through. A later total loss with no date would then number its letters too low.

**Tests.** `TestLettersThatSlowClocksNumberTooLowArrive` and `TestLettersThatAFriendsImageNumbersTooLowArrive` replace the two that pinned the failure. The model has new numbers only for repeated keys, and was not changed.

**Cost.** Such letters are written and copied twice. A destination on an earlier release shows one with no key under another id.

**What it leaves.** They still fail if the sender restarts before that first answer, or if one of them has left, is of an alert, or has no key and has asked for couriers. So the judge still allows the early failure.

**The restart is a limit.** In one history the letter was offered after the lost term, as above. In the other it was offered before it, and the node and its friend are both back from images that have it unsent.
After a restart the node has the same in both: an unsent letter below its destination's last. A new number would break the order in the second, and clocks cannot be believed. So it fails, with a true `unknown`.
`TestLimitLostPlaceALetterOfAnEarlierBootGetsNoNewNumber` plays both. Nobody has yet tried to refute this. The other cases are true failures after several lost disks, and got no mechanism.

## The destination had yet to copy the lost term's letters

**Found by** the search: seed 7002220, once another change had moved its timing.

**Cause.** An answer names only the last letter that friends have. So the sender heard nothing of its lost term, and letters left with numbers that were too low.

**Fix.** An answer also names a last that is not yet copied, if that is of a later term. The sender uses it only as a sign, and to give new numbers to letters that have not left. 9ca07a8 skips it.

**Test.** That seed, in `TestSeedsInWhichAFriendForgetsWhatItCouldNotWrite`.
