# A give-up or a snapshot gave a guest her namesake's mail

**Found by** a tester, on real processes. The name had passed on while the only friend in reach was off.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Her token proves that she is not the one in hand, and the other friend is given up. | The older row overruled every renewal, so the name went back to the removed guest. | Such a renewal lists that guest as having left, and stands against her row. The old mail gets a `lost-` name. | `TestAProvenHolderKeepsHerNameThoughTheFriendsThatKnewAreGivenUp` |
| A volume's snapshot is put back with no reboot, and marked `restored`. | The earlier holder's token kept its birth time, and passed for a proof. | No token proves anything during a restore's catch-up. | `TestARestoredFoldersTokenProvesNothing` |
| There is no proof, and the other friend is given up (open). | The node has the same records as if the name had never passed on. | None. | `TestARenewalWithNoProofGivesNoEarlierHoldersMailAfterAGiveUp` is expected to fail. |

The last was only reasoned about. The node could put every unproven guest's past under a `lost-` name at a give-up, and leave it to the owner. That would part all of a restored shelter's guests from their mail, and a renewal after the give-up would need the same, for which the node keeps no record of the doubt.

**Cost.** After a snapshot that is marked as restored, earlier mail waits until the node is whole.
