# A restore revived a deleted forward and a replaced token

- **Found by** a tester: restore_in_place_revives_a_deleted_forward, restore_revives_what_was_revoked_before_the_upgrade.
- **How it showed.** A deleted webhook got 5 of 5 letters and freed them, and an old `api.token` worked.
- **Cause.** In a folder that still had its register, what a restore wrote looked like the owner's own hand. And the log knew only of what this program had seen leave.
- **Fix.** A restore marks what it writes in the register. A node that has run with no register also logs what is in force. What a backup from before then has, and such a log lacks, is void.
- **Test.** `TestARestoreBringsBackNothingThatHasLeft`, `TestARestoreIntoItsOwnFolderRevivesNoForward`.
- **Cost.** A few small notes at the upgrade.

## A copy of the whole folder from before the upgrade still did

- **Cause.** Such a folder has no register, and neither has one where the node cannot save it. An edit in the second must count.
- **Fix.** A start tries to make the file. If it can, the folder counts as an early backup. The log of an upgraded node now lists all tokens in force.
- **Test.** `TestAFolderFromBeforeTheUpgradeBringsBackNothingThatHadLeft`.
- **Cost.** A note for each token. Whoever deletes `revocations` and adds a token while the node is off must add it again.
- **Open.** A tester showed that this also voids what the owner adds to such a copy before its first start: `old_folder_voids_what_its_owner_has_just_made`. An edit by hand looks just like a revoked one. `token add` could leave a sign, which is not built. The fix stays, since a refusal that is logged harms less than a leak.
