# A rebuilt node trusted its old friend list

- **Found by** the tester of the operator's tools (`node_from_its_key_alone_*`, `upgrade_restore_on_an_older_spare_*`).
- **Showed as** read mail that came again or was called `expired`, and a cancelled letter that arrived, after `init` over `node.key` or an image with `data/` emptied. A spare that had run 0.6 dropped a newer friend.
- **Cause.** Only `restore` said that the settings may lack a friend.
- **Fix.** `init` over an old key says so too. `data.mark` has its own inode and birth time, so a copied folder with no store is noticed. An image of the whole card looks just like a lost `data/`, so the manual has its owner write the sign. Any such node regains the friends in its log.
- **Tests.** `TestACopiedFolderWithNoStoreCountsAsRestored`, `TestANodeIsNewOnlyOnce`, which expected the old verdict, and the scripts.
- **Cost.** These nodes now have a restore's doubts, so some mail is `unknown` and not `expired`.
