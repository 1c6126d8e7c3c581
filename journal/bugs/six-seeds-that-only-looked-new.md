# Six late seeds only looked new

`survey --from 9001 --seeds 120 --nodes 60` fails 10 seeds at e855de7, and 891f273 was thought to fail 6. Two seeds of the search had become late too.
No commit was found guilty, and nothing was changed: 891f273 fails each of the six with some dice. All figures are from the simulator.

Each scenario was kept, and played with other dice, as in [the two before](two-seeds-that-passed-by-luck.md). Die `d` adds `d * 1000003` to the seed of the stations' dice in `sim/network.go`.
Die 0 is the seed's own. The counts include it, which tells against e855de7, since the seeds were chosen for failing there.

| Seed | Dice | Failures at 891f273 | At e855de7 |
|---|---|---|---|
| Survey 9045 | 61 | 32 | 31 |
| Survey 9003 | 61 | 2 | 4 |
| Survey 9084 | 161 | 2 | 5 |
| Survey 9087 | 61 | 4 | 5 |
| Search 4729 | 201 | 92 | 106 |
| Search, `disks`, 941002217 | 201 | 160 | 112 |

Only the last difference is beyond chance, and it is a gain. The counts of 9003, 9084 and 9087 are too low to rule out a doubled rate.

## The whole survey

| Failing seeds of 120, with die | 0 | 1 | 2 | 3 | 4 | All |
|---|---|---|---|---|---|---|
| 891f273 | 8 | 6 | 7 | 8 | 8 | 37 |
| e855de7 | 10 | 5 | 6 | 7 | 7 | 35 |

Every failure is `late` or `slow copies`. Both versions deliver a mean of 96.0% within 2 s. Control traffic has grown from 65.1 to 66.2 B/s on a link, and is higher with each die.

- 9026, 9085, 9094, 9096 and 9114 fail with all five dice in both versions, and 9086 with four.
- 9027 had over 1,000 violations with four dice, and now passes with all five.

So one version's count moves by five with the dice alone. Compare versions on several.

## The causes

**9045.** One node offers 1,966 letters of 16 kB to one name in 35 s, which is 7 Mbit/s. In the two runs that were traced, all 19 and all 181 violations are refusals by `Path.Refuse`:
"as much mail is waiting as its path can soon carry". The judge holds that the network could carry them. That fits the known issue "A flood can have mail refused that the network could carry".
Why the path falls behind with half of the dice was not traced.

**4729.** Two letters to a friend expire at once, after faults that the assumptions exclude.

1. The sender's disk is wiped while its only friend's is damaged. That catch-up may have lost history, so its term gets the bit `afterLoss`. It writes to the friend in that term.
2. Its disk is wiped again, while the friend is put back from an image of before all this. The friend vouches that nothing is lost, just before it learns that it is behind itself. So the sender's new term lacks the bit, and is below its last.
3. The friend catches up from a third node, and regains the highest number that it had taken from the sender.
4. The sender numbers two letters below that. The friend's first answer makes it catch up again. The letters keep their numbers, get the verdict `Forgotten`, and expire.

`expired` is true of them, and the sender's term is then high enough. In two passing runs that were traced, the letters got their numbers after that last catch-up.
The promises describe this early failure for wrong clocks, under "A lost place", and the judge's `lostTerms` excuses it only for those. Neither names a friend's image as a cause.
The mend is to add that case to both. That has [since been done](three-seeds-of-repeated-losses.md#4729).

**941002217.** The destination's only friend has a full disk until 65.7 s, and nobody reads the letter. In all 272 failures of both versions, it settles within 6 s of that time.
That fits the known issue "Unread mail is not called delivered while no friend has room for it".

**9003, 9084 and 9087** have one violation each with their own dice, and were not traced. In 9003 an outcome is 9 s late, after a flood. In 9084 a letter takes 31.9 s, in a ring whose bridges fail.
In 9087 a light sender is refused after a flood, because a link on its way is loaded.

## Wrong guesses

- **9045 is new, and the worst.** 891f273 fails it with its own die too, with 103 violations against 19. It fails 8 of the 120, not 6.
- **58a6f6f broke 9087.** With die 0, its parent passes and it fails, so a bisection names it. With 61 dice they fail 2 and 5 times, and 891f273 4 times.
