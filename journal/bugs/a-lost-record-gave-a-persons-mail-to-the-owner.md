# A lost record gave a person's mail to the owner

**Found by** a tester (a model), in a storm of overlapping lost disks with seed 9113. [The sorting](../storms-of-lost-disks.md) has the commands.

**How it showed.** Letters that Ana had read were shown to the node's owner too. All her later mail went to the owner and the owner's forwards, its senders were told that there was no such person, and her token was called "revoked".

**Cause.** A person was one note in the log, on three disks. Her letters are on others, so they outlive it. Giving up the friends that have the note does the same for a time. Her token's file, which names her and her tray, was not consulted.

**Fix.** As the log opens, a person whose token is in the folder counts as present if the log has no note of her name. A removal through the API left that file, so the node now deletes it. The token of a person whom the node lacks gets a 401 that names both possible reasons.

**Rejected.**

- Writing the note again. It would replace a removal that a friend brings back later.
- Giving her every letter for her name. Only the lost note said whether another had it before. So she counts as a successor: a letter expires unless it is newer than her token's file or than this boot, and a forward needs `person_id`.

**Test.** `TestAPersonKeepsHerMailWhenTheListOfPeopleIsLost` and `TestATokenOfAPersonWhomTheLogLacksIsNotCalledRevoked`. Two storms that had 1,378 showings in another's inbox had none with the fix. Three scripts that add a lost person again now delete her token first, since the node otherwise still has her.

**What is left.** The owner still gets her mail if her token's file is lost too, as at a restore, or cannot be read as the log opens. So it does if only an older note of her name comes back. If a folder from before her removal is put back, and no note of her name is left, she is present again.
