# F72: an old blank receipt makes a letter unknown

**Found by** a tester: `old_ticket_makes_a_letter_unknown`.

**Cause.** Any blank receipt from before a catch-up meant `unknown`, even if friends had since been given all.

**Fix.** It does so only if a catch-up since was blind or in doubt, or the log lacks its mark. Orphans, whose receipts are lost, already went by that. The model has the rule in its runs with orphans.

**Test.** `TestABlankReceiptCastsNoDoubtOnceFriendsHaveAll`.

## A cancelled letter

**Cause.** With `FAULT_CASE=cancel`, the sender compared the refusal's term with its receipt's, and could not know that the catch-up had lost nothing.

**Fix.** A refusal names the highest such receipt that this sender has lately shown. The sender believes it for receipts of the same boot up to that one.

**Not chosen** (reasoned). Echoing each request's receipt. The first report of a refusal answers no request, and an older destination would never echo.

**Test.** `TestACancelledLetterExpiresThoughItHasAnOldBlankReceipt`, and `ok/steady-late-cancel` in the model.

## An entry that nobody had looked at (KL10)

**Found by** a tester: `kl10_letter_that_its_sender_still_has_is_given_up`.

**Cause.** An entry that fits at no friend gets no mark until a reader asks, so that a lost disk leaves no doubt. But with no mark its sender gets no receipt. Other mail had left a mark already, so the era ended anyway.

**Fix.** The log holds off only while no mark stands in for any batch.

**Test.** `TestALetterThatNobodyLookedAtIsSentAgainThoughOtherMailHadNoCopy`.

**Left.** The stated limit, where a later letter has a copy. To take the first one then would break the order, and to hold the second back would let a full friend stop mail.

## A letter that had only begun to leave

**Found by** a tester: `backlog_of_an_outage_makes_incoming_mail_unknown`.

**Cause.** A letter counted as having left from its first piece, though nobody can take it without its last.

**Fix.** If it first left in this boot, and its last piece never has, it goes to the new era. That holds whatever ended the old one.

**Test.** `TestALetterWhoseLastPieceNeverLeftGoesToTheNextEra`. The model has no pieces, and to it such a letter has not left.

## Two that stay

Each takes a lost disk at both ends, and gives a true `unknown`. In the other past of both, each end was cut off from all but a friend that could not write. The letter left with no note at a friend, was read, and then both disks were lost.

| Script | What would tell the pasts apart | Why nobody has it |
|---|---|---|
| `blackout_makes_an_old_loss_look_new` | How long the blackout lasted. | Only the time of day spans it, and a clock that is set forward would give a double. |
| `upgrade_old_friend_makes_waiting_mail_unknown` | That the old friend could always write. | 891f273 keeps no record of that. |

**Not built.** A friend that stayed on could say that its link was down only briefly. That would pass both scripts, whose disks are replaced in a second, and help nobody else.
A node could also refuse to act alone behind 891f273. That stops mail after one fault, and says nothing of what 9ca07a8 did.

**The other past needs no long cut,** though a second reading took it to. In the simulator, with one friend's disk failing, a letter was taken 1.04 s after the link to the other friend was cut. That includes the destination's start.
So a friend's word that it had only a brief cut would give a double, unless senders first waited before acting alone. 9ca07a8 does not wait, and no wait within the 30 s is as long as replacing a disk.

`TestLimitLostHistoryALetterThatMayHaveLeftUnnotedIsUnknown` plays the pasts, with a friend that restarts in place of 891f273. Nobody else has tried to refute this.
