# A revocation was dropped, forgotten or ignored

- **Found by** a tester: announce_drops_a_revocation, full_disk_forgets_a_revocation, hung_disk_keeps_a_revoked_token_alive, restored_authority_cannot_take_a_right_away.
- **How it showed.** A thief went on reading mail, or kept a right.
- **Cause.** `announce` took one line of a text. A save needed a new file. A reload read data/ under its lock. A restored authority printed an old permit.
- **Fix.** All notices of a text are taken, or none. `folder.Small` has room and a time limit. `--none` always makes a new permit. A repeated gift does not, since that would end the bulletins in force.
- **Test.** `TestAnnounceTakesEveryNoticeOfATextOrNone`, `TestRevocationsAreSavedOnAFullDisk`, `TestAHungDataDiskHoldsUpNoRevocation`, `TestARestoredAuthorityTakesARightAway`.
- **Cost.** About 300 KiB of disk is set aside.
