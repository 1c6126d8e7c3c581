# A restored node opens on a former friend's old copy

**Found by** a tester: `restore_opens_on_a_removed_friends_old_copy`. Acknowledged mail came back, and a cancelled letter was sent. It is a regression of 727047f3.

**Cause.** A former friend's shelf stays for 30 days, and said nothing of the gap. The backup named only that friend, and the later one was off.

**Fix.** A shelf's label notes that it has lapsed, until an open owner asks as a friend again. A restored node that finds only such copies waits for a later friend to call.
Its owner ends the wait by giving the former friend up, and the node then uses that copy.

**Not chosen** (reasoned). Noting only that the owner was heard after the removal would spare a needless wait, but misses an owner that goes on out of the keeper's reach.

**Wrong guess.** Old batches do not come back when a former friend returns beside later ones. 600 random runs of the simulator showed none.

The rule only adds a wait, and is not in the model.

**Tests.** `TestARestoredNodeDoesNotOpenOnAFormerFriendsCopyAlone`, `TestAShelfSaysThatItLapsedUntilItsOwnerIsBack`.

**Cost.** That wait, and one write of a label at each removal and return.

## A friend that kept the card knew of no gap

**Found by** reasoning, and then shown in the simulator. Only the node had removed the other. 9ca07a8 is the same.

**Fix.** A node already said farewell to a friend that it removed. That now makes the shelf lapse too. A friend that was off calls each minute, and an open node answers a retired caller with a farewell.

**Not chosen** (reasoned). Going by any answer of "stranger". A restored node gives that to the later friend too, whose copy is the good one.

**Left.** A friend that never heard the node between the removal and the ruin. To it and to the restored node, that looks like a node that was ruined at once. Only a wait at every restore would be right in both, with nobody to wait for. It is the limit "A lost place".

**Test.** `TestARestoredNodeDoesNotOpenOnTheCopyOfAFriendThatItRemoved`.

**Cost.** One small datagram a minute to each removed friend that keeps the card.
