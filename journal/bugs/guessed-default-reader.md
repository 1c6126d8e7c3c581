# A reader that nobody ran kept all mail

**Found by** a tester (a model): `unused_default_reader_keeps_all_mail`, `removing_a_person_makes_a_reader_that_nobody_runs` and `persons_forward_frees_nothing_and_her_mail_expires`.

**How it showed.** Mail that its only reader had acknowledged stayed until the inbox was full.

**Cause.** `default` had no record while it was alone. The first named reader made one if any mail had ever been freed, and always for a person.

**Fix.** `default` is stored at its first acknowledgement. The guess is made once, for a store of an earlier release.

**Test.** `TestNoReaderIsMadeForAProgramThatNeverWas`, and the seeded `TestMailIsFreedJustWhenAllItsHoldersHaveIt`, which models forwards and pages by their cursors.

**Cost and what is left.** One more record for each acknowledgement. After an upgrade, a person's unnamed program counts from its next acknowledgement. A client that has only read, with no name, still holds nothing: one look at the inbox would otherwise stop a webhook's node for good.
