# Moving data/ during an upgrade makes waiting letters unknown (OB6)

**Found by** the tester `t3-operator`, with `upgrade_with_moved_data_makes_mail_unknown.py`. A node and its friend get new disks by `cp -a` as they are upgraded, and letters that waited for the node end as `unknown`.

**Cause.** Two friends on copies have lost history, for all that they know, so a new era begins. An earlier release did not note whether a letter had left.

**The two histories.** In one the copies are the latest, and the letter never left. In the other it arrived while only that friend was answering, was read, and both nodes were then put back to copies from before.
The sender's disk is the same in both, and so are the two `data/`. Sending keeps D5 in the first, and shows the letter twice in the second. So it is `unknown`.

**Not tried.** `data.mark` differs between the two, if it was not put back too. A copy that is level with the mark could keep its epoch. But the mark is not synced, and nothing shows yet whether it is itself a copy.
The script's case `via` has one move, and a friend whose store from 245135b cannot say that it never erased a batch. A shelf that still has parcels might say so, unless damage has taken the batches.

**Test.** `TestTwoFriendsStoresThatAreMovedAtTheUpgradeMakeNothingUnknown` is expected to fail.
