# F65: an older release opens without its mail, and has friends drop it

**Found by** a tester: `upgrade_spare_on_an_older_release_drops_packed_mail`, `upgrade_spare_of_a_full_hub_drops_packed_mail` and `upgrade_rolled_back_image_cannot_read_its_friends_proof`.

**Cause.** The only guard at friends was a made-up holder in the sealed list. 843aa44 reads no list, and with 64 friends there is no room for one more. Keepers knew no format and obeyed any `Drop`.
An image of 891f273 could not parse a batch with patches, which was its friend's only proof.

**Fix.** Format 5. `store-5.db` keeps all five releases off the disk, and the list has new words. A question names its format, and the shelf's label remembers the highest.
An older asker may read, has nothing stored, and is offered one batch that does not exist. So its catch-up never gets to propose a term, not even to friends on earlier releases.
The first batch with patches in a session comes with a signed mark, which 891f273 accepts as proof.

**Not chosen** (reasoned). Silence towards an older asker would leave an old image open. Refusing only its writes would let it store a term at old friends.

**Left.** If no friend is upgraded, nothing stops 843aa44, or a later release on a node with 64 friends: only released programs run then.

**Tests.** `TestAnOlderProgramChangesNothingAndCannotFetchAll`, `TestABatchWithPatchesComesWithASignedMark`, `TestEarlierReleasesAreKeptOut`, `TestTheLastReleaseDoesNotCatchUpWithThisFormat`.

**Cost.** Up to 3 bytes in a question, 1 in a label, and at most one more label for each session.
