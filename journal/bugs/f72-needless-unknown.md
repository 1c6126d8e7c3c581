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

## Still open

Each of these gives a true `unknown`. The remarks are only reasoned.

| Test | Why |
|---|---|
| `TestAShortLetterOutlastsADiskThatIsLostWithABacklog` | The era still ends, though the lost stretch had no verdict. To keep it, a mark would have to say so, and doubt would have to part from the era in cursors, late disks and orphans. |
| `blackout_makes_an_old_loss_look_new` | Nobody timed the blackout. The time of day would do, but a clock that is set forward would then give a double. |
| `upgrade_old_friend_makes_waiting_mail_unknown` | A friend on 891f273 cannot say that it could write throughout. If it could not, the letter may have been read. |
| `ka8_cancelled_letter_ends_unknown` (KA8) | The refusal, and the ticket that replaces it, would need a further bit. |

The last three take a lost disk at each end, where no mechanism is added only to make a true answer definite.
