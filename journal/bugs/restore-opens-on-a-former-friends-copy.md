# A restored node opens on a former friend's old copy

**Found by** a tester: `restore_opens_on_a_removed_friends_old_copy`. Acknowledged mail came back, and a cancelled letter was sent. It is a regression of 727047f3.

**Cause.** A former friend's shelf stays for 30 days, and said nothing of the gap. The backup named only that friend, and the later one was off.

**Fix.** A shelf's label notes that it has lapsed, until an open owner asks as a friend again. A restored node that finds only such copies waits for a later friend to call.
Its owner ends the wait by giving the former friend up, and the node then uses that copy.

**Not chosen** (reasoned). Noting only that the owner was heard after the removal would spare a needless wait, but misses an owner that goes on out of the keeper's reach.

**Wrong guess.** Old batches do not come back when a former friend returns beside later ones. 600 random runs of the simulator showed none.

The rule only adds a wait, and is not in the model.

**Tests.** `TestLimitFormerFriendsARestoredNodeDoesNotOpenOnTheirCopyAlone`, `TestAShelfSaysThatItLapsedUntilItsOwnerIsBack`.

**Cost.** That wait, and one write of a label at each removal and return.

## A friend that kept the card knew of no gap

**Found by** reasoning, and then shown in the simulator. Only the node had removed the other. 9ca07a8 is the same.

**Fix.** A node already said farewell to a friend that it removed. That now makes the shelf lapse too. A friend that was off calls each minute, and an open node answers a retired caller with a farewell.

**Not chosen** (reasoned). Going by any answer of "stranger". A restored node gives that to the later friend too, whose copy is the good one.

**Left.** A friend that never heard the node between the removal and the ruin. To it and to the restored node, that looks like a node that was ruined at once. Only a wait at every restore would be right in both, with nobody to wait for. It is the limit "A lost place".

**Test.** `TestARestoredNodeDoesNotOpenOnTheCopyOfAFriendThatItRemoved`.

**Cost.** One small datagram a minute to each removed friend that keeps the card.

## Four more ways to that copy

**Found by** a tester (a model): `former_friends_copy_undoes_a_cancel` and `upgrade_former_friend_gives_an_old_node_its_outdated_copy`.

| Case | Cause | Fix |
|---|---|---|
| An image with `data/` emptied, or `node.key` alone | Only a restore waited. | An answer says which side ended the friendship. If the node did, and its settings still name that friend, they are old, and the catch-up becomes a restore. |
| A further friend that has long been off | Any other copy ended the wait. | Some list must know that the friend was retired. |
| The node runs 9ca07a8 | It cannot read that a copy is old. | Its shelf is erased once each has removed the other. That release erased it when the keeper alone had. |

**A first try** went by every farewell. 17 of 500 seeds aimed at friends then waited for good, as when a friend was removed during a catch-up. So only the farewell that follows a retirement counts, and it names that mark.
It also waited if only the friend had ended the friendship, and no other had come as far. Some of those seeds still waited for that, and it was taken out.

**Not chosen** (reasoned). A wait for every lapsed copy. A friend's mistake with a card would then need the owner at each lost disk.

**Tests.** `TestANodeWithOldSettingsDoesNotOpenOnTheCopyOfAFriendThatItRemoved`, and the two scripts.

**The search reports this wait,** since its owners never give such a friend up: 3 of 1,000 seeds aimed at friends. 617000481 and 618000177 did so before this change. In 617000195 the later friend has lost its disk too, so the only copy left is indeed old. The judge was not changed.

## A former friend that was never told

**Found by** a tester (a model): `untold_former_friend_undoes_a_cancel`. It is a regression from 9ca07a8, which erased such a copy.

**Cause.** A friend that was off at the farewell, or that alone removed the card, says only that its copy has lapsed. Only a restore heeded that, and any other copy ended the wait, however old.

**Fix.** A lapsed copy is doubted unless a friend with no such gap has come as far. A restored node then waits, as above. Any other catch-up listens 12 s for a later friend.

**Tests.** `TestANodeDoesNotOpenOnTheCopyOfAFormerFriendThatWasNeverTold`, and the script's cases `off`, `onesided` and `third`. Both scripts of F64 still hold.

**Cost.** Those 12 s, and the wait that the first try took out is back for restores. Of 500 seeds from 617000000, aimed at friends, 7 now fail, and 2 did before. The new ones are 617000354, 617000413, 617000419, 617000444 and 617000482.
Only the first was shrunk. Its restored node never opens, as nobody gives the former friend up, and the judge calls its unread letter lost. The judge was not changed.

In the simulator, a later friend's call was also ignored when that friend had been retired once before, and its own list lacked that retirement. That has no test.

## A friend that removed the card was never told

**Found by** the author of the last fix: the case `unheard`, which is an image with the later friend off.

**Cause.** A node retired only friends that had left its own settings. One that had dropped the node never heard that it went on.

**Fix.** Such a friend is retired too, once others have every batch. It is told then, and again with each call. A former friend that says farewell, as it does at each start, is told too. A catch-up with today's settings finds that retirement on a list, and does not wait.

**Wrong guess.** That this conflicts with `kl2_removed_card_erases_the_last_copy`. There the node is already broken, and says no farewell.

**Tests.** `TestAnImageDoesNotOpenOnTheCopyOfAFriendThatDroppedIt`, `TestAFriendThatHasDroppedANodeHoldsUpNoCatchUpWithTodaysSettings`.

**Cost.** One small datagram a minute while the dead card stays in the settings.

**Left.** The two never have a path after the later friend has its copies. That is the limit above.

## A third friend seemed to lag

**Found by** the search: seed 76, aimed at friends. The two friends with the latest batch removed the card after the ruin. The third lacked only its mark, which waits a minute, and the restored node waited for good.

**Fix.** A friend that has stayed on counts as having come as far, if all that it lacks was written within that minute.

**Test.** `TestAFriendThatLacksOnlyTheLastMinuteSparesARestoreItsWait`.

## The rest of the needless wait stays

All eight seeds were shrunk. In each, the last friend with a copy removes the card after the node is ruined, or under a second before. These two pasts leave that friend and the backup the same:

- The node is ruined. Its friend sees a dead link, and removes the card.
- The node removes that friend, which cuts their only path. It makes a new friend, cancels a letter, and is ruined. The old friend sees a dead link, and removes the card.

With the new friend off, opening undoes the cancel in the second, and waiting breaks the 30 s in the first. The wait harms less: it follows only a restore, so the owner is at hand, and the status names the remedy.

**Not built.** Trusting a friend that ran throughout and heard no farewell. It does so in both pasts.

`TestLimitFormerFriendsARestoredNodeLosesNothingOnceTheyAreGivenUp` plays the eight seeds on with that remedy. Nothing is lost, false or stuck, so the `loss` of 617000354 is the wait. The judge is unchanged, and the seeds stay expected failures.
Seeds 2801003 and 2801264 have joined that test, and the `loss` of the second is the wait too.
