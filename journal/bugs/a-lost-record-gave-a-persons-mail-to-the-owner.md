# A lost record gave a person's mail to the owner (open)

**Found by** a tester (a model), in a storm of overlapping lost disks with seed 9113. [The sorting](../storms-of-lost-disks.md) has the commands.

**How it showed.** Letters that Ana had read were shown to the node's owner too. All her later mail went to the owner and the owner's forwards, its senders were told that there was no such person, and her token was called "revoked".

**Cause.** A person was one note in the log, on three disks. Her letters are on others, so they outlive it. Giving up the friends that have the note does the same for a time. Her token's file, which names her and her tray, was not consulted.

**Tried, and undone.** 0dc2b384 counted a person as present if her token's file was there and the log had no note of her name. Two storms that had 1,378 showings in another's inbox then had none. But a new tester showed two worse bugs in it:

- If one run could not read that file, her unread mail moved behind the cursors of the owner's readers, and was freed (`unlisted_persons_mail_is_freed_unread`).
- An old copy of the folder brought back a removed person, whose link then read her successor's mail (`old_token_file_brings_a_removed_person_back`).

The owner can read all of the node's mail anyway, so the old bug harms less. Only the wording of the 401 stays: it names both possible reasons.

**Rejected.** Writing the note again would replace a removal that a friend brings back later.

**Tests.** `TestATokenOfAPersonWhomTheLogLacksIsNotCalledRevoked` passes. `TestAPersonKeepsHerMailWhenTheListOfPeopleIsLost` and `TestTheOwnerGetsNoMailOfAPersonWhoseTokenIsLostToo` are expected to fail.
