# A person's mail was freed or hidden after a lost disk

**Found by** a tester (a model): `owners_cursor_frees_a_persons_unread_mail`, `person_added_again_hides_her_mail_that_comes_back` and `ka3_persons_mail_is_shown_to_nobody`.

**How it showed.** Delivered letters came back from a friend, and nobody could read them.

**Cause.** With no person listed, the owner's acknowledgement freed the whole inbox up to its cursor. Nothing showed a tray that no person had.

**Fix.** Clients free entry by entry. When the log opens, mail of an unlisted tray goes to the owner. A cursor may have passed it while it was hers, so only a position of the log's present term counts for it. The first fix showed it once, to whoever read first. Two later testers (models) lost it with that: by a mere look, a failing webhook or a second reader (`a_look_at_the_inbox_frees_a_persons_returned_mail`, `adopted_mail_goes_to_one_reader_only`).

**Test.** `TestAPersonsMailThatComesBackLateCanBeRead` and `TestEachReaderGetsAPersonsReturnedMailOnce`.

**Cost and what is left.** Such a letter is marked `recovered`. If one reader still holds it at a further catch-up, the others get it again.
