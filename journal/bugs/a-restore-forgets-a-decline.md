# A restore forgets that an invitation was declined

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** A shop declined, and was restored from a backup. The same name could ask again at once.

**Cause,** by reading. Only an invitation at `received` has a note in the log.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `old_folder_and_later_words_on_an_invitation:declined` is expected to fail.
