# Images, and letters that are gone (F8, KB12, KB16, KB17)

**Found by** the search and the audit, and on real processes by the tester `record`.

**A lost letter got 404 (KB12).** An id with no record is now `failed`, `unknown` if it may be from before a catch-up or from a lost branch, and gets 503 until friends can say. A node cannot know of a letter whose every copy is gone, so a made-up id of the right form gets the same answer. A repeat of a lost key sends the letter, so its id can go from `unknown` to `pending`. The letter itself is still lost with its three disks. Tests: `TestAnIDThatMayBeLostIsNotCalledUnheardOf`, `TestAMessageThatMayBeLostHasFailed`, and `TestALetterOutlivesItsTwoKeepers`, which is expected to fail.

**Only a batch's keepers could show an image (KB16, KB17).** Every friend in reach now gets a mark within a minute, and a start waits its whole 10 s for a friend whose link is up. Tests: `TestAnyFriendShowsThatAnImageIsOld`, `TestAStartWaitsItsWholeTimeForALinkedFriend`. That costs a busy node one small write at each other friend a minute. At 15 s the simulated hurricane on starved processors ended with 3 points more load than with no marks (12 seeds), so the gap was widened.

**The two histories.** In one the machine was switched off at some moment, and is now switched on. In the other an image was taken at that moment, the node worked on, and the image was put back. Every file is the same, and so is the time of day. Only a friend or a cursor knows better.

**Tried: staying closed.** Both ways were built, as a change of three lines in `opensAt`, and run in the simulator with `search --aim history --from 94000000 --seeds 1000`.

| A node with no sign opens | Seeds counted apart for an image | Offers accepted | Seeds that are late |
|---|---|---|---|
| after 10 s at most (kept) | 113 | 101,425 | 0 |
| once one friend has answered | 104 | 101,206 | 0 |
| once every friend has answered | 41 | 96,436 | 50 |

Waiting for one friend mends 9 seeds of 113, since the friend that answers first has often been away too. The judge excuses a node that has no friend up, so the table hides the real price: after any restart in a blackout, the inbox cannot be read and no offer is taken for as long as that lasts (A3, T1, T8). Waiting for all mends two thirds, and stops a restarted node's mail whenever any one friend is off (B6).

**Decision.** The node opens. A power cut with friends off is the case that the product is for, and an image is a step that the guide warns of and gives a safe way for. `TestANodeOnAnImageShowsNoOldMailWhileItIsAlone` and `TestAnImageAndLostKeepersMakeNoFalseExpired` are expected to fail.
