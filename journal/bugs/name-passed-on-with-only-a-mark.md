# A name passed on though no friend had the removal

**Found by** a tester (a model): `name_passes_on_though_no_friend_stored_the_removal`.

**How it showed.** After a lost disk, the newcomer's mail went to her predecessor's server.

**Cause.** The check took `Safe` for a copy, and a full friend's mark also reaches that level.

**Fix.** It asks the copier whether a friend has the batch.

**Test.** `TestANameDoesNotPassOnWhileFriendsHaveOnlyTheMarkOfTheRemoval`.

**Cost and what is left.** A name cannot pass on while all friends are full.
