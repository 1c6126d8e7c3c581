# A late mount reordered, repeated or failed mail (U5, U6, and the rest of U2)

**Found by** the tester `t-last`, with three scripts.

**How it showed.** A large letter has no copy, as the friend is full. The node boots once before its disk is mounted, and then with it. The inbox listed a later letter first (U5),
a letter that had never left ended `unknown` (U6), and after two such boots a reader got mail again (U2).

**Cause.** The node took its absent disk for a lost one, and opened in doubt. Whatever it then shows or sends has passed the mail on that disk, and no later merge can undo that.

**Fix.** A sign in the folder says that `data/` is on a mount of its own. If that is absent and the catch-up is in doubt, the node waits for the disk as it does for a silent friend.
No friend knows of what was confirmed in a blackout. So the sign says that too, before such an answer is given, until friends have it all (RA1).

**The two histories.** The disk is dead, or it is late. Opening keeps K2 in the first, and breaks B5, C2 and D5 in the second. So the node opens unattended whenever
friends have all that was saved, and whenever an empty disk is mounted in the old one's place. It waits only where the absent disk may have more than they do.

**Cost.** A node whose separate data disk has died, and whose friends were full, had been off or lost disks too, stays closed until someone mounts a disk or deletes `data.mounted`.

**Considered.** Always waiting, which would end the unattended recovery from any dead data disk, and prevent nothing more. A wait of some seconds, which helps only in a race at boot.

**Tests.** `internal/node/mounts_test.go`, and `TestANodeWaitsForADiskThatAloneHasMailUntilThatIsGivenUp` on real processes. The three scripts needed the node to open without its disk. With that step left free they hold.

**A disk that was given up, and comes back.** The node has begun an era by then, so it took each older letter to have left, and one that later mail had passed ended `unknown`.
A first try counted any late letter with no note as unsent. But the disk may be an older copy, from before a note that only a mark stood in for, and a letter that had been read was then `expired`.

So the term that begins an era keeps the friends' safe marks, if missing batches were its only doubt (`maillog/regain.go`). A disk of the term before that reaches them all has every note, and its late letters are believed.
`TestALateMountWithAFullFriendMakesNoUnsentLetterUnknown` failed before. That costs about 20 bytes in such a term. Each of three exceptions has a test that gave a false `expired` without it:

| Not believed | Why | Test |
|---|---|---|
| A copy that misses a mark | The note may be in what it lacks. | `TestAnOlderCopyThatMissesTheSafeMarkMakesNoReadLetterExpired` |
| A letter before anything that was trimmed meanwhile | A trim drops a note whose letter is missing. | `TestADiskThatComesBackMakesNoLetterExpiredThatLeft` |
| Any, if friends held a departure | The node ends a departure whose letters are missing. | the same |

Nor is a letter of which the node had a record meanwhile, as it may have sent that with no note.

**Still open.** Those letters end `unknown` if later ones have passed them. And a reader that went on without the disk gets older mail after newer, by the two histories above. To drop that mail would lose it.
`TestADiskThatComesBackKeepsTheOrderForAReaderThatWentOnWithoutIt` is expected to fail.
