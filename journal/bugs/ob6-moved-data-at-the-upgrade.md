# Moving data/ during an upgrade makes waiting letters unknown (OB6)

**Found by** the tester `t3-operator`, with `upgrade_with_moved_data_makes_mail_unknown.py`. A node and its friend get new disks by `cp -a` as they are upgraded, and letters that waited for the node end as `unknown`.

**Cause.** Two friends on copies have lost history, for all that they know, so a new era begins. An earlier release did not note whether a letter had left.

**The two histories.** In one the copies are the latest, and the letter never left. In the other it arrived while only that friend was answering, was read, and both nodes were then put back to copies from before.
The sender's disk is the same in both, and so are the two `data/`. Sending keeps D5 in the first, and shows the letter twice in the second. So it is `unknown`.

**Fixed: one move.** In the script's case `via`, a friend's store from 245135b could not say that it never erased a batch. But only an import writes parcels. So a shelf whose record 1 is
still a parcel, with no damage and in the first epoch, has all that it was ever given. That the shelf has some parcel would not do, as a rewrite after damage keeps the parcels and hides the hole.
`TestAShelfThatStillBeginsWithItsParcelCanSayThatItNeverHeldABatch` shows it, and `via` now delivers 3 of 3, against 0. It costs nothing. A friend that has caught up since its import still raises the doubt.

**Tried and dropped: two moves.** `data.mark` differs between the two histories, if it was not put back too. In the attempt a copy still caught up, but kept its epoch if its `heads` equalled a mark of format 2,
and the files' times showed that the mark was no copy and was last written with those heads. The case `two` then delivered 3 of 3.

But earlier releases do not sync the mark, so a power cut can leave it level with an older copy. On real processes, two friends were copied, and ran on while their writes to the mark went to another file. One delivered a letter to the other,
and both copies were put back. The letter was gone, and its destination logged "caught up, with nothing lost" and began no era. Without the attempt it logs "some history may be lost".
The era is what keeps a letter that was read from being sent again, and that harms more than `unknown`.
Asking that the machine has not restarted since the mark was written would close this only where the clock is right after a power cut, and fitting a disk usually takes a restart. It was built later [for a kill](oc6-two-late-disks.md), and a folder that is read-only for a while defeats it. Earlier releases also ran on without their mark, so no fix is possible.

**Test.** `TestTwoFriendsStoresThatAreMovedAtTheUpgradeMakeNothingUnknown` is expected to fail.
