# Damage made an alert skip a name

**Seen** by a tester, on real processes: damaged_disk_makes_an_alert_skip_a_name (F97, KA1). The search had it as seed 77302269 of `--aim alerts`.

**Cause.** A letter's number is the mark of its record. An alert could write a lost letter again, but only behind the later one that the damage had spared, so it could never arrive in order.

**Fix.** Until a friend has an alert's letter, each batch with a later letter to that name repeats its record, with its number. Whatever spares the later one then spares this. No rule of mail changes: the result is a log in which the letter survived and its notes may not have. Earlier attempts renumbered letters, which changes ids, or sent out of order.

**Cost.** One new kind of record, with no body. It is written only while a letter has no copy. A first form kept to the latest 16 letters to a name, and so could still skip a 17th.
The limit of 256 alerts bounds it instead: by arithmetic, at most about 25 kB for a later letter.

**What no design can mend.** 843aa44 let later mail to a name pass its unfinished alert, and did not record whether that mail had arrived. If it has, the alert can only come out of order or fail.
It fails at its deadline, and its state says so, which the second promise allows. `TestAnOldAlertThatWasPassedDoesNotArriveLast` pins that. Asking the name first could turn some of those true failures into deliveries, and was not built.
On a second reading, asking is not enough. The alert's letter would need a number below the later one's, and the marks below that belong to other records.
A sketch wrote the alert's letter and numbered the name's pending letters again behind it. An imported letter has its id in its tag, so the fear for ids seems to have been wrong.
The expected failure then passed, and the pinned test, which plays the same case, failed. It was not kept. By reading, a later letter that had left could arrive twice, and letters from before the alert moved too.
What is left to try is to move only letters that are younger than the alert and never left, in one write with the alert's.

**Test.** `TestAnAlertsLetterKeepsItsPlaceIfDamageSparesALaterOne`, and that seed.
