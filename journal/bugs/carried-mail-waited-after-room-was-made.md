# Carried mail waited long after room was made

**Seen** by a tester, on real processes: carried_mail_waits_long_after_room_is_made (F106).

**Cause.** The destination took each pouch and only then found no room for its letter. A courier doubles its rest after each crossing, up to an hour.

**Fix.** After such a visit the destination declines that pouch until it has the room. A declined offer is repeated within 20 s. A shorter rest was rejected, as the whole pouch would cross each time.

**Cost.** An offer and its reply every 20 s for each courier, while the destination is full.

**Wrong guess.** At first it declined for just as long as the courier rests, and so never declined at all.

**Test.** `TestCarriedMailComesSoonAfterRoomIsMade`.
