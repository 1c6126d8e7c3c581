# A person's mail was freed or hidden after a lost disk

**Found by** a tester (a model): `owners_cursor_frees_a_persons_unread_mail`, `person_added_again_hides_her_mail_that_comes_back` and `ka3_persons_mail_is_shown_to_nobody`.

**How it showed.** Delivered letters came back from a friend, and nobody could read them.

**Cause.** With no person listed, the owner's acknowledgement freed the whole inbox up to its cursor. Nothing showed a tray that no person had.

**Fix.** Clients free entry by entry. When the log opens, mail of an unlisted tray goes to the owner. A cursor may have passed it while it was hers, so it is shown once before it can be freed.

**Test.** `TestAPersonsMailThatComesBackLateCanBeRead`.

**Cost and what is left.** Of several readers whose cursors had passed such a letter, only the first to read gets it. If another still holds it, a restart shows it once more.
