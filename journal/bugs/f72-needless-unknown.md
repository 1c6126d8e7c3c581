# F72: an old blank receipt makes a letter unknown

**Found by** a tester: `old_ticket_makes_a_letter_unknown`.

**Cause.** Any blank receipt from before a catch-up meant `unknown`, even if friends had since been given all.

**Fix.** It does so only if a catch-up since was blind or in doubt, or the log lacks its mark. Orphans, whose receipts are lost, already went by that. The model has the rule in its runs with orphans.

**Test.** `TestABlankReceiptCastsNoDoubtOnceFriendsHaveAll`.

## Still open

Each of these gives a true `unknown`. The remarks are only reasoned.

| Script | Why |
|---|---|
| The same, with `FAULT_CASE=cancel` | The sender compares the refusal's term with its receipt's, and cannot know that the catch-up was not blind. |
| `blackout_makes_an_old_loss_look_new`, `upgrade_old_friend_makes_waiting_mail_unknown`, `ka8_cancelled_letter_ends_unknown` | They take a lost disk at each end. No mechanism was added, and the promises now state their conditions. |
| `backlog_of_an_outage_makes_incoming_mail_unknown` | A mark would have to say that its stretch has no verdict, and the era would have to part from the sender's doubt. |
| `kl10_letter_that_its_sender_still_has_is_given_up` | An entry with no copy would have to wait for its sender's receipt, and hold up that sender's later mail. |

F73's `lost_entry_stops_its_senders_mail_behind_a_read_only_friend` is open too. A second catch-up, to begin an era, would put the receipt two terms back, where it is `unknown`.
Giving the letter up would undo [an earlier fix](lost-entry-behind-a-failing-friend.md).
