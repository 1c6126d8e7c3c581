# A moved folder was taken for a restore, and an old copy was not

- **Found by** the tester of the fixes to disks (`orderly_move_makes_mail_unknown`, `moved_node_takes_back_a_removed_friend`, `copy_over_the_folder_undoes_a_cancel`). No release had the first two.
- **Showed as** carried mail that ended `unknown` after an orderly move, and a deleted friend that came back. A copy that was written over the folder, or made under 0.7, still undid a cancel.
- **Cause.** [A fix](a-rebuilt-node-trusted-its-old-friends.md) took each folder whose mark had a new inode for a restore. But a move is not old, and a copy need not have a new inode.
- **Fix.** That is undone. A copied store listens for callers, unless its folder has the note of the last stop or is ahead of it. It has a restore's doubts only once a friend shows a later run, or a later safe mark.
- **Tests.** `copied_folder_test.go` in internal/node, `TestACopiedStoreMayHaveOldSettingsUnlessTheFolderIsAheadOfIt`, and the case `folder` of `node_from_its_key_alone_undoes_a_cancel`.
- **Cost.** A moved folder opens after 12.1 s, where 0.7 took 0.1 s. So does a `data/` that is moved after a kill. One that is moved after an orderly stop still takes 0.1 s. The owner of an old copy adds its newer friends again by hand.
- **A second fix.** If no friend has heard of a later run, the old copy and the moved one have the same files and get the same answers. But a friend that has run all along would have heard of one. So if none has, the catch-up is in doubt, and mail that was under way is `unknown`, which is true of both. It is no restore, so no deleted friend comes back. A move with a friend on keeps all its mail, as both of the tester's scripts show. One during which every friend restarts now pays that `unknown`. The rule is not in the model, which has no folders. The tests are `old_copy_of_the_folder_calls_a_read_letter_expired` and `TestACopiedFolderWhoseFriendsWereAllOffCallsNoLetterExpired`.
- **Left.** A friend that ran on but was cut off cannot tell that from a node that was off, and doubting every move was the fix that failed. `TestACopiedFolderWhoseFriendsWereCutOffCallsNoLetterExpired` is expected to fail. Nor does a doubt bring back an acknowledgement or a cancel that only an absent, unknown friend has.
