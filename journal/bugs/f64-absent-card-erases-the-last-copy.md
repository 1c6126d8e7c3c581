# F64, KL2, KL11: a card that is absent for a moment erases a friend's last copy

**Found by** a tester: `kl2_removed_card_erases_the_last_copy` and `service_starts_before_the_friends_are_added`. Delivered and accepted letters were gone after one lost disk.

**Cause.** The keeper erased a shelf as soon as the settings lacked its owner.

**Fix.** The shelf stays for 30 days of running time, which its label counts in steps of six hours. A catch-up of its owner is served through the mesh. An open owner is told that it is a stranger, and finds other keepers.
A card that returns finds the shelf whole, so KL11's `unknown` takes a gap of 30 days. A revocation or new keys erase at once.

**Not built.** A message by which the owner frees the shelf sooner. An owner that has removed the keeper too would never send it, so the time is needed anyway. The rule is not in the mail model: to a catch-up such a keeper is a friend that was off.

**Tests.** `TestACardThatComesBackFindsItsShelfWhole`, `TestAFormerFriendMayOnlyCatchUp`, `TestAFormerFriendsShelfLastsThirtyDaysThroughRestarts`, `TestAFriendThatDroppedTheNodeStillServesTheOnlyCopy`.

**Cost.** A former friend's share of the disk stays taken for that time. Runs of under six hours do not count towards it.
