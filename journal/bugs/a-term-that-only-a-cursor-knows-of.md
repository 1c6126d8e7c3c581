# A term that only a cursor knows of makes a later letter `unknown`

**Found by** the fault search, seed 980007473. All figures are from the simulator. The node is unchanged, and the case is no breach (KL16).

**What happens.** It shrinks to two rows and nine faults.

1. The destination loses its disk and gives up its only friend. It opens in a new era, and its client reads an outcome there.
2. It loses its disk again before the friend is back. No disk knows of that term now.
3. The friend returns and vouches for the first era, so the node opens in that. It answers a question, and a letter leaves.
4. The client's cursor names the lost term. The node catches up again, in doubt, and the era ends. The letter has left and has no verdict, so it is `unknown`.

The cursor is a sign because of [the bit](f12-slow-clock.md) that puts a term in doubt above all of the first era. With that bit removed the node notices nothing, and the seed passes.

**Histories.** The letter is new. Or it was read before both losses, and the friend has come back from an image that lacks it. The destination has a friend that vouches, the cursor, and a letter that names the first era in both.
`TestATermThatOnlyACursorKnowsOfEndsTheEra` plays them. The second is outside the assumptions, and the sender could tell the two apart, so this is no proof that `unknown` is needed.

| Option | Result |
|---|---|
| The second catch-up keeps the era | Tried. The first history delivers the letter once, and the second twice. |
| No bit | Tried on this seed. It hides a real loss, and undoes the fix for slow clocks. |
| Hear cursors before answering senders | Only reasoned. A client may come hours later. |
| The sender notes the boot for which each letter left, and takes the letter back if that boot reports a new era | Only reasoned, and it should work. Its only job would be to turn a true `unknown` after two lost disks into a delivery, and a mistake in it gives a double. |
| **Leave it** | Chosen. The answer is true, the sender is told, and later mail flows. |

**The judge** took an era to end at the loss, so a doubt covered only earlier offers. It now also covers the destination's 30 s to catch up, if that had given up every friend after an earlier loss and had no link to any since.
That is looser than before. `TestOnlyATermThatNoFriendKnewOfCastsDoubtOnALaterLetter` has five near misses that still fail. A client that first shows its cursor after those 30 s can cause the same `unknown`, and the judge would still report it.

**That excuse is gone again** (KC1), with its test and the words that widened the meaning of `unknown`, since the case is no proved limit. The seed and `TestALetterThatLeftAfterEveryLossIsNotUnknown` are expected to fail.

**Settled as no breach.** Promise D5 of 9ca07a8 allows `unknown` if, "after it left, its destination lost (or found it had lost) history". This takes two lost disks and a give-up, so no mechanism is added.
Today's manual and judge are stricter than that, so it stays among the known issues.

**How often.** 1,500 seeds of `--aim limits` from 985000000, under the old judge, had no such case among 53,333 `unknown`s, and no other wrong answer.

## Another `unknown`

A further 20,000 seeds at c2e35c0 had one, in 1995002896. It also fails at d574af7. The destination began a new era at 11.2 s, and the letter was offered at 18.8 s, while no path joined them.
The sender was rolled back at 21.8 s. One of its two friends had stayed on, so by the manual it could have proved that the letter was younger than the era. That had [another cause](ka7-a-catch-up-makes-an-era-look-young.md).
