# A restore killed the mail for a full person, and the outbox was out of order

- **Found by** a tester (a model): `restore_makes_mail_for_a_full_person_unknown`, its case `stuck`, and `outbox_lists_returned_letters_out_of_order`. [The sidings](f91-mail-for-a-full-person.md) had caused them.
- **Cause.** A letter that came back from a siding forgot its first number. So the list put it last. After a loss of history nothing could show whether a later one of hers had passed it, so none came back.
- **Fix.** Its record keeps that number as its place. The list goes by it, and so do the rules for orphans. After a loss it comes back, unless the log has a hole or a fork behind it, or the destination's last is a letter that the log has lost. It is then cancelled at once, and no longer stays `pending`. See `outbox/place.go`.
- **The model** (`sidingmodel`) now loses all the latest records too. It showed that a letter which was `expired` by the sender's word alone could arrive after a restore. So one that fails also gets a new number, and the destination refuses it by its key. It also found a rule that the code had and the model lacked: a letter that has come back does not step aside behind later ones.
- **Tests.** In `internal/node/sidings_test.go`: `TestMailForAFullPersonOutlastsARestoreAndStillFailsForCertain` and `TestALetterThatHasWaitedForRoomKeepsItsPlaceInTheOutbox`. The model has neither forks nor the check at a start for a later letter in line, which is for holes that the log does not know of.
- **Cost.** About 10 bytes in such a record. One more record for a letter that fails while aside.
- **The limit.** The lost letter was her second, after the first was cancelled, or it was a neighbour's. `TestALetterThatIsAsideNeverFollowsALaterOneThatIsLost` plays both. A destination that kept a last for each address could tell them apart. That would only turn a true failure into a delivery, after lost history.
