# A cancel took other mail from its courier

**Seen** by a tester, on real processes: cancel_takes_other_mail_from_the_courier. The fix of F103 caused it.

**Cause.** A cancel withdraws the pouch. The rest then came as a new parcel, which a courier short of room refused, and one that was no longer named was not offered.

**Fix.** The courier keeps the place for a pouch that is no larger. The sender offers a former holder one that has no newer letter.

**Test.** `TestTheRestOfAWithdrawnPouchNeedsNoNewRoom`, and the script for a courier that is no longer named.

## The courier took no new mail

**Seen** as what that fix left, and by a tester: `cancel_takes_a_text_from_a_courier_with_little_room`.

**Cause.** A courier that now carried for nobody could not tell the rest from new mail. And once later mail was waiting, the only pouch on offer had that too.

**Fix.** A former holder is offered a pouch of its own, with only what it had, and the offer says so. The sender knows its former holders after a restart, until they have agreed.

**Test.** `TestACancelLeavesTheRestWithACourierThatTakesNoNewMail`.

**Left.** Either may restart in the seconds between the two steps. The outbox then truly names no courier.
