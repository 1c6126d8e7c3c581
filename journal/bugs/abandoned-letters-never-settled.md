# Failed letters that filled a node never settled (F112, KL36)

- **Found by** testers, with `few_failed_letters_stay_unconfirmed_for_good` and `kl36_failed_mail_stays_unconfirmed_for_good`.
- **Cause:** to free memory, the outbox gave its oldest unconfirmed letters an outcome, and never asked again. The manual's figures also left out what each name takes.
- **Fix:** that outcome now says whether the letter had left. Its name is watched in the directory. Once the name is listed or answers, the cancel goes again, for 32 letters at a time, in turns of 20 s. An answer that proves `delivered` or `expired` is written as a second outcome, which replay already prefers. The rules are a part of those for a letter in memory, so the model is unchanged, and has no shelf.
- **Tests:** `shelf_test.go` in outbox.
- **Cost:** an entry in a roster for each such name, and the directory's polls.
- **Weighed:** refusing new mail instead would let dead names stop a node for good. Saying `unknown` where the answer proves nothing would break the promise that lack of room never causes it.
- **A second step:** the outcome of a letter that left now names its era (verdict 0x7b), so a refusal in that era proves `expired`. Before, that held only for a destination that had never lost its history. A letter that asked for couriers and was given to none is shelved like any other. With `couriers = true`, none had been.
- **Left unconfirmed:** an alert's letter, one that a courier may have, one with a receipt or a refusal, one from before a blind catch-up or a fork, and one that an earlier release gave up. So is one that may have left, if its destination has forgotten the verdict or has since lost its history. To judge those, a row would need most of what the letter had in memory: its couriers and their recall, its tickets, its alert's tally. To keep the verdict, shelved letters would have to hold back `oldest`, which moves the lack of room to the destination.
- **A third step:** shelved letters now do hold back `oldest`, unless the destination is crowded, since it can [pack its verdicts](ka27-verdicts-were-kept-whole.md). One with a refusal is asked about too. Tests: `TestANameKeepsItsVerdictsForShelvedLetters`, `TestAShelvedLetterThatWasStoppedSettles`. The other kinds stay open, and `TestAShelvedLetterThatACourierHadSettles` shows one.
- **Found again by** a tester (a model), with `shelved_letter_that_never_left_stays_unconfirmed`: a restart and one later letter were enough. The third step cures that.
- **A letter with a refusal** still stayed unconfirmed: a tester's `shelved_letter_with_a_refusal_stays_unconfirmed`. Its destination had already been told to forget the verdict, and the shelf drops the ticket that stands for it. Such letters are now shelved after all others: `TestALetterWithARefusalIsShelvedLast`. If they alone crowd the outbox, some can still stay unconfirmed. Holding back `oldest` for every refusal cured the script too, but then one dark friend of a destination pins all later verdicts, which `TestAStoppedLetterIsNeitherNamedNorWaitedFor` forbids.
