# Damage made an alert skip a name

**Seen** by a tester, on real processes: damaged_disk_makes_an_alert_skip_a_name (F97, KA1). The search had it as seed 77302269 of `--aim alerts`.

**Cause.** A letter's number is the mark of its record. An alert could write a lost letter again, but only behind the later one that the damage had spared, so it could never arrive in order.

**Fix.** Until a friend has an alert's letter, each batch with a later letter to that name repeats its record, with its number. Whatever spares the later one then spares this. No rule of mail changes: the result is a log in which the letter survived and its notes may not have. Earlier attempts renumbered letters, which changes ids, or sent out of order.

**Cost.** One new kind of record, with no body. It is written for the latest 16 such letters to a name, and only while they have no copy.

**Left.** A 17th such letter, and an unfinished alert of 843aa44 whose program had already sent later mail to the name.

**Test.** `TestAnAlertsLetterKeepsItsPlaceIfDamageSparesALaterOne`, and that seed.
