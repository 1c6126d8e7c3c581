# Emptied mail that missed its copies never got them

**Found by** testers (models): `upgrade_gives_emptied_mail_no_copies`, and leads from two random runs.

**How it showed.** Five letters that the page had emptied on 9ca07a8 did not come back after an upgrade and a lost disk. The same held, by reading, for mail emptied while a friend was full. In the random runs an emptied letter was lost after an erasure that had spared it.

**Cause.** A received message could get its note only at the moment of freeing. And an erasure dropped the notes of unread lines, which it keeps: a freed message is unread again in an old file, or on a new disk while a reader holds it.

**Fix.** Each step compares the newest read lines that the inbox lacks with the notes, and writes those that are missing, the newest first. They wait until a friend has said that it has room, or a start with no link could put more in the log than a small friend will take. An erasure drops no note whose line stays. Giving every read line a note would be simpler, but doubles the copies of a home that never empties its inbox.

**Test.** Those of `conversation/freed_test.go`, and `TestAPatientNoteWaitsForAFriendsWord`.

**Cost and what is left.** After the upgrade a page sends friends up to 8 MiB, once. Mail that a page showed and a program freed is now copied too. `covered` does not count notes that are not written yet.

## A person's emptied mail filled a friend

**Found by** a tester (a model): `persons_emptied_mail_fills_a_friend_after_a_restart_alone`. After a restart alone, her copies took all the friend's room. New mail stalled or had one copy, which a lost disk then took.

**Cause.** A person's notes were rebuilt field by field, without the flag that has them wait for a friend's word on its room.

**Fix.** Only the key and the data are changed. No other code rebuilds a note on its way to the log.

**Test.** `TestAPersonsNoteAsksForRoomLikeTheOwners`.
