# A give-up or a snapshot gave a guest her namesake's mail

**Found by** a tester, on real processes. The name had passed on while the only friend in reach was off.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Her token proves that she is not the one in hand, and the other friend is given up. | The older row overruled every renewal, so the name went back to the removed guest. | Such a renewal lists that guest as having left, and stands against her row. The old mail gets a `lost-` name. | `TestAProvenHolderKeepsHerNameThoughTheFriendsThatKnewAreGivenUp` |
| A volume's snapshot is put back with no reboot, and marked `restored`. | The earlier holder's token kept its birth time, and passed for a proof. | No token proves anything during a restore's catch-up. | `TestARestoredFoldersTokenProvesNothing` |
| Her token is in the folder, but the machine has restarted. Or she is renewed only after the give-up. | An unproven token was ignored, and a whole node looked at none. | A row lists its earlier holders. A token with a tray that the log does not know for the name may be later, even in a copy. The old mail then gets a `lost-` name. | `guest_reads_her_namesakes_mail_after_a_give_up`, `TestALaterHoldersTokenKeepsTheLastOnesMailFromHerAfterAGiveUp` |
| The folder lacks her token, and the other friend is given up (open). | The node has the same records as if the name had never passed on. | None. | `TestARenewalWithNoProofGivesNoEarlierHoldersMailAfterAGiveUp` is expected to fail. |

The first form of the third fix listed the holder in hand as having left, which erased her mail. A row that was written with lost history can lack an earlier holder, so that could be a loss. The renewal now has a standing of its own, and erases nothing. Such a token also lets a person with no record in hand be renewed after a reboot.

Its second form took every such token for the later, and gave her its tray. A tester then had one of an earlier holder, from a machine that the row's writer never saw, and the renewal swapped two guests' mail (`renewal_gives_a_guest_the_mail_of_a_holder_on_another_machine`). Now a tray that any version of the row has is not later, and a whole node gives her a new tray. Her own mail then has a `lost-` name too, if it comes back. `TestATokenOfAHolderThatTheRowNeverKnewOpensNoneOfHerMail` plays that half open and whole.

Two ways would close the last case:

- **Refuse to give a name again until every friend has heard of the removal.** The owner can choose another name. A prototype failed 16 tests, most of which pass a name on while a friend is off, as the manual of 0.7 allows. It was undone.
- **Put every unproven guest's past under a `lost-` name at a give-up.** That would part all of a restored shelter's guests from their mail whenever one friend has drowned too. It was not built.

**Cost.** After a snapshot that is marked as restored, earlier mail waits until the node is whole.
