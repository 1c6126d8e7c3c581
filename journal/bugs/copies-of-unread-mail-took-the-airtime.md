# Copies of old unread mail took all of a radio's airtime

**Found by** a tester, with `upgrade_spends_the_airtime_on_old_unread_mail`. After the upgrade an idle mast with `airtime=1` spent its allowance, and an urgent text took 99 s.

**Cause.** Later copies rested by how long the last one took, which says nothing of the airtime that is left.

**Fix.** An unread line gets a later copy only if that leaves half of the allowance, on each of the two best links. The script's texts take 0.7 s, as on 0.7.

**Test.** `TestCopiesOfUnreadMailLeaveAirtimeForMail`.

**Cost.** `covered` is false until the copies are made. A text that alone needs over half of the allowance gets none while it is unread: at 1,200 bit/s and 1%, that is one of over about 200 bytes (reasoned).
