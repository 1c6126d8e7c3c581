# A person who was added again lost what her page had read

**Found by** a tester (a model): `person_added_again_loses_her_emptied_mail`.

**How it showed.** After a lost disk the owner gave up a friend and added Ana again. The friend returned, and nobody could read her five letters.

**Cause.** They were notes under her old tray, and only inbox entries were adopted. By reading, an adopted entry could also lie within the span of an earlier erasure of the owner's, so that the page hid it and then freed it.

**Fix.** In each term the received lines in such notes become the owner's, unless she erased them. Adopted notes and entries get runs of their own.

**Test.** `TestTheOwnerGetsWhatAMissingPersonHadFreed`, and a check in `TestEachReaderGetsAPersonsReturnedMailOnce`.

**What is left.** What she sent is shown to nobody, since it would look like the owner's words.
