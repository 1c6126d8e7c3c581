# A cancel took other mail from its courier

**Seen** by a tester, on real processes: cancel_takes_other_mail_from_the_courier. The fix of F103 caused it.

**Cause.** A cancel withdraws the pouch. The rest then came as a new parcel, which a courier short of room refused, and one that was no longer named was not offered.

**Fix.** The courier keeps the place for a pouch that is no larger. The sender offers a former holder one that has no newer letter.

**Left.** Both are only in memory. A courier that now carries for nobody cannot tell the rest from new mail, and refuses it. The outbox then truly names no courier.

**Test.** `TestTheRestOfAWithdrawnPouchNeedsNoNewRoom`, and the script for a courier that is no longer named.
