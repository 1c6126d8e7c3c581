# The status says covered before a withdrawal has a copy

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** A clinic withdrew an invitation, and lost its disk as soon as the status said `covered`. With an old copy of its folder, the invitation was open again, and the shop became its friend.

**Cause,** by reading. `TakeBack` runs only at the porter's next read, 250 ms later. `covered` does not wait for that.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `old_folder_and_later_words_on_an_invitation:covered` is expected to fail.
