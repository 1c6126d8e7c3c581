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

## That fix voided tokens that nobody had revoked

- **Found by** a tester: `old_folder_voids_what_its_owner_has_just_made`, and a lead from reading.
- **Causes.** A token that was added to such a copy before its first start looked like a part of the copy. And a start on an older folder revoked all that the log listed and the folder lacked, so the newer copy was void afterwards.
- **Fix.** A command marks the token that it adds to a folder with no register. A pass is revoked only if this folder has had it.
- **Tests.** `old_folder_voids_newer_tokens`, `TestAStartOnAnOlderFolderRevokesNothingThatIsNewer`.
- **Open.** An edit by hand leaves no sign, so the first script still fails for `api.token` and the forward. Files' times were weighed. A plain copy renews them all. And the manual tells owners to add friends before that start, which dates the settings: a forward that was deleted under 9ca07a8 then has the very bytes and times of one that was just written. Only the owner can tell, so the node refuses and says so.

## A former account came back, and a folder made around its key was void

- **Found by** a tester: `restore_revives_a_forwards_old_account`, `rejoining_with_the_key_voids_new_tokens_and_forwards`. Those are the tests too, with `TestAForwardsPassNamesItsAccount`.
- **Causes.** A forward's pass left out its credentials, though those can choose the account that gets the mail. And a folder that `init` makes around an old key had no register, like a copy from before the upgrade.
- **Fix.** The pass has the token and the user. Only an email server's password is left out. `init` begins the register, with what the folder has by then.
- **Cost.** A forward whose token changes sends the bulletins in force again.

## That fix forgot a token that was revoked before the first start

- **Found by** a tester: `token_revoked_on_an_old_copy_comes_back`, which is its test.
- **Cause.** On a copy from before the upgrade, `token revoke` only removed the file, so the folder had never had that pass.
- **Fix.** The command first begins the register. If that fails, it still removes the token.

## A renewal after a restore revoked nothing

- **Found by** a tester: `renewed_link_comes_back_after_a_restore`.
- **Cause.** A backup has no links, so the restored folder had never had the one that `person renew` replaced.
- **Fix.** The register numbers each person's links, and only the highest is in force.
- **Test.** `TestARenewalShutsOutALinkThatItsFolderNeverHad`.
- **Cost.** Two small notes for each person.

## Two bugs of those two fixes

A tester found both, and the scripts are their tests.

- `renewed_link_loses_to_the_one_it_replaced`. A renewal took its number from a log that lacked two earlier ones, which outranked it once a friend brought them back. The number is now at least the date: `TestARenewalOutranksEarlierOnesThatTurnUpLate`. A node with no date, or a clock that was set back, can still void the new link, and it must then be renewed again.
- `backup_after_a_revoke_revives_an_old_token`. The revocation began the register, so a backup passed for one from after the upgrade. It now does so only once the log has ruled on the folder's passes.

## An older link still won under a wrong clock

- **Found by** a second reader.
- **Cause.** Only the date put a renewal above those that a friend brought back later.
- **Fix.** The process remembers which link it has numbered. No earlier run can have replaced that, so it gets a higher number when one turns up.
- **Test.** `TestARenewalOutranksOneThatIsDatedAheadOfItsClock`. On real processes, `renewed_link_loses_to_the_one_it_replaced` with the older numbers set ahead in `revocations` gave 401 before and 200 after.
- **Cost.** None.
- **Two histories, if the node restarts first.** A node is restored twice from one backup, and each time gives up one of its two friends. One run renews the link to A, dated 200, and only friend F hears. The other renews it to B, dated 100, and only G hears. The friends restart, with clocks that cannot be trusted. Now the node starts with B in its folder, and F brings A.
  In one past B came last, under a clock that was behind. In the other A came last, and the owner has put the first card back. Neither run heard of the other, so every disk has the same bytes, whatever it keeps. B is the newest link in the first past, and a lost phone's in the second. The node refuses it, which one more renewal mends.

## An early copy that was unpacked over the folder still revived them

- **Found by** a tester (a model): `unpacked_old_copy_revives_token_and_forward`.
- **Cause.** An archive from before the upgrade or the first run has no register, so today's stayed. The passes' return then looked like the owner's edit.
- **Fix.** Such an archive brings `never-run`, or an earlier release's `data.mark`. Today's mark is a byte longer. A start that finds either beside a register notes the passes as an early backup's, and saves that before the store removes the signs.
- **Rejected.** The store's suspicion, since an archive may have no `data/`, and a lost disk would void an edit. The key file's times, since rsync leaves them and `chown` changes them.
- **Test.** `TestAnEarlyCopyThatIsUnpackedOverTheFolderRevivesNothing`.
- **Cost.** An edit by hand between the unpacking and the start is void, as in an emptied folder.
- **Not covered.** To put back only `api.token` or the settings is an edit. An archive of a folder in which only e73af8b has run has neither sign.

## A token that a restore had ended came back with an older copy

- **Found by** a tester (a model): `relabelled_token_returns_with_an_old_folder`.
- **Cause.** The restored folder had never had the label's first token, so to add and revoke the label did not touch that.
- **Fix.** A label's tokens are numbered like a person's links. By reading, a token that got a new number while the log lacked its revocation would then outrank that. So a numbered pass is now void if any count says so.
- **Tests.** `TestANewTokenShutsOutOneOfItsLabelThatItsFolderNeverHad`, `TestNoNumberOutranksARevocationThatTurnsUpLate`.
- **Cost.** Two small notes for each token. The test that a node which has revoked nothing writes nothing now has only a forward. A wrong clock can void a new token as it can a new link.
- **Not covered.** A token that is added and revoked before the node has caught up gets no number.

## So did a second unpacking, or a reload after one

- **Found by** a tester (a model): `second_unpacking_revives_a_replaced_token` and `copy_unpacked_before_a_reload_revives_a_forward`.
- **Cause.** The signs were ignored while the log had yet to rule on the first unpacking. And only a start looked for them.
- **Fix.** The signs count beside any register, and at each reading of the tokens or the settings. A token that the register already has at its place is left alone, so one that was made between two unpackings lives.
- **Tests.** `TestASecondUnpackingRevivesNothing` and `TestAReloadUnderAnEarlyCopyRevivesNoForward`.
- **Cost.** After an unpacking under a running node, a forward that is added by hand before the restart can be void. The status names it.

## So did a spare folder that an earlier release had restored and never run

- **Found by** a tester (a model): `early_spare_folder_revives_token_and_forward`.
- **Cause.** Such a folder has neither `never-run` nor `data.mark`, only `restored`.
- **Fix.** Earlier releases left that file empty. Today's has a byte, so an empty one is a third sign.
- **Rejected.** Any `restored` as a sign, since every restore would then void an edit by hand. The file's time, since it needs a true clock.
- **Test.** The case "an early spare" of `TestAnEarlyCopyThatIsUnpackedOverTheFolderRevivesNothing`.
- **Cost.** A restore needs one more block. On a full router the init script leaves the file empty, which can void an edit by hand that the node has not yet seen.

## Two histories for an edit by hand in a copy from before the upgrade

1. Under 9ca07a8, the owner stops the node, writes token T and forward W, and copies the card. They are used, and leak. She takes both out, and upgrades. The card dies, and she copies the files back.
2. She copies the card without them, and upgrades. The card dies, she copies the files back, and writes T and W.

The copy's own `data/` never ran with either, and 9ca07a8 recorded nothing of what left its folder, so the folders and the friends' logs have the same bytes. A plain copy that ends with those two files gives the same times too. No program of this version has touched the folder.
To take them gives the thief mail in the first past. No wait ends the doubt, and a question to the owner is what the refusal is: she answers by writing them again.

## Neither pair made a limit

[A second reader](../second-reading-of-the-last-fixes.md#three-limits-that-fell) found the histories of two renewals, and those of an edit by hand, narrower than their bugs. Both stay known issues.
