# A restore after an acceptance leaves a friend that does not link

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** A shop accepted while the clinic was off, and was restored. The clinic then had a friend that did not link, and the shop listed nothing.

**Cause,** by reading. The acceptance is mail, so it comes back and goes. The invitation's note is gone, so the shop ignores the welcome.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `old_folder_and_later_words_on_an_invitation:accepted` is expected to fail.
