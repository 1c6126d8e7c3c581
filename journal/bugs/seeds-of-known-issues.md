# Seeds that show issues which were already listed

**Found by** the fault search. None is fixed, and each is pinned in `TestSeedsThatAreKnownToFail`.

- **`--aim alerts`, 77101352: a reorder.** A destination and its only friend are wiped, and a later letter is read. The friend is then put back from a copy that has an earlier, delivered letter.
  The node keeps that, so a reader that had not had it gets it after the later one. To drop it would lose a delivered letter. That is "Mail can be out of order after a node and all its friends have lost disks".
- **`--aim mail`, 110710894: the same reorder.** The destination is damaged while its only friend is on an old copy, and a reader gets the last of three letters. The destination is then put back from a copy that has the first two.
- **`--aim mail`, 95001531: late.** The destination's only friend is full, and nobody reads. Its entries have no copy, so their sender sees `unconfirmed`. Both were `delivered` within 0.5 s of the friend having room.
  That is "Unread mail is not called delivered while no friend has room for it".
- **`--aim disks`, 77301005: a loss.** A letter is read while its destination's only friend cannot write. Damage then takes the one copy before a second reader has it. Its sender hears `unknown`.
- **`--aim alerts`, 77302269: never arrives.** Damage takes an alert's letter, which had no copy, and leaves a later one to that name. It waits for its deadline.
- **`--aim friends`, 120540138: `unknown`.** A friend removes a node, and adds it again while that is being restored. It then has no whole copy, which puts the catch-up in doubt, though the other friend has all.
- **121100982 and 121400537: the reorder again.** The destination and the friends with its copies lose disks, and one is then put back from a copy with the earlier letter.
- **`--aim disks`, 120830329, 121130521, 121230097, 121830099, 121830572 and 121930086: a double, or `delivered` becomes `expired`.** No friend of either end can write. The destination loses its verdict, and the sender loses the outcome and keeps the letter.
- **121700091: a double.** The sender cannot write, so only its friend knows that the letter has left. That friend is the destination's only one too, and both are wiped.
- **121600354: no outcome.** A wiped sender gives up two friends, and the letter's record is gone with them.

Seed 121201056 is called a loss, and is none. Its node waits to the end for a friend that is dead, and that nobody gives up. With a give-up added the seed passes. The judge is unchanged, and the seed is not pinned.
