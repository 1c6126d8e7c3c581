# A card that was removed during a restore kept the node closed

- **Found by** `search --aim friends`, which failed 8 of 1,000 seeds from 601100000, and seeds 5600158 and 7400232. All ten were shrunk.
- **Cause, in 601100489, 601100930 and 7400232.** A restored node listens for 12 s before it opens. A friend answered, then removed the node's card, and answered again as a former friend. The second answer replaced the first, and the node waited for a later friend. But it had written nothing since the first answer, so that removal could hide none. The judge called two of these a loss, as mail that was `delivered` stayed unread.
- **Fix.** A catch-up remembers who has answered it as a friend that has a copy.
- **Tests.** `TestACardThatIsRemovedDuringARestoreDoesNotKeepTheNodeClosed`, and the three seeds.

## The other seven are the wait for former friends

In each, a card was removed before the restored node first heard the friend that has its latest copies. The node may then have run on with a friend that its backup lacks.

| Seed | The latest copies are at |
|---|---|
| 601100573, 601100751, 601100862 | the backup's only friend, which removed the card while the node was off |
| 5600158, 601100001, 601100190 | two friends, each of which had removed the card for a while or for good |
| 601100524 | a friend that removed the card; the other friend lost its disk too |

Nothing is lost, and `friend give-up` ends the wait. It is still a stop for new mail, which needs no old record.

## A carried message that is `unknown`

`--aim couriers` seed 5600145 shrinks to four faults. The destination is off throughout. Its only friend is also the courier, and loses power and 2% of its records. Then all three start together.
Every disk is as it would be if the destination had taken the letter, and been put back to an image. These are [the pinned pasts](expired-before-the-couriers-word.md#the-courier-had-lost-its-disk-too), and `unknown` is true in both.

| Option | Result |
|---|---|
| Say `expired`, since the assumptions exclude an image with a second lost disk | The seed passes. A letter that was read is called `expired` in the other past. |
| Teach the judge this cause | The judge would excuse more. |
| **Change nothing** | The judge goes on objecting to such seeds, which are expected failures. |
