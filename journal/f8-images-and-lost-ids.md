# Images, and letters that are gone (F8, KB12, KB16, KB17)

**Found by** the search and the audit, and on real processes by the tester `record`.

**A lost letter got 404 (KB12).** An id with no record is now `failed`, `unknown` if it may be from before a catch-up or from a lost branch, and gets 503 until friends can say. A node cannot know of a letter whose every copy is gone, so a made-up id of the right form gets the same answer. A repeat of a lost key sends the letter, so its id can go from `unknown` to `pending`. The letter itself is still lost with its three disks. Tests: `TestAnIDThatMayBeLostIsNotCalledUnheardOf`, `TestAMessageThatMayBeLostHasFailed`, and `TestALetterOutlivesItsTwoKeepers`, which is expected to fail.

**Only a batch's keepers could show an image (KB16, KB17).** Every friend in reach now gets a mark within a minute, and a start waits its whole 10 s for a friend whose link is up. Tests: `TestAnyFriendShowsThatAnImageIsOld`, `TestAStartWaitsItsWholeTimeForALinkedFriend`. That costs a busy node one small write at each other friend a minute. At 15 s the simulated hurricane on starved processors ended with 3 points more load than with no marks (12 seeds), so the gap was widened.

**Tried: staying closed until a friend answers.** The image then shows nothing old. But every node that restarts in a blackout can neither read its inbox nor take an offer until a friend is back, and the tests of that fail. An image and a restart look the same. Restarts in a blackout are ordinary, and an image is a step that the guide warns of, so the node opens. `TestANodeOnAnImageShowsNoOldMailWhileItIsAlone` and `TestAnImageAndLostKeepersMakeNoFalseExpired` are expected to fail.
