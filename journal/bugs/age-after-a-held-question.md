# An age left out a wait that followed another

- **Found by** the fixer of states, while looking for the 7 wrong ages of storm 9601. Four simulated nodes had steady mail and random pauses, kills, power cuts and failing or hung disks.
  In 2 of 400 seeds an age was too low, by 1.6 and 3.2 s. (T7)
- **Cause.** A sender dates the destination's clock by when it asked. If that request was held up, the clock seems further ahead by as much. That much of each later letter's way did not count, until the next reading.
- **Fix.** The sender keeps its closest bound, with 2% for drift, for as long as that fits the readings (`outbox/clock.go`). That mended the second seed.
- **Test.** `TestAnAgeCountsTheTimeOnTheWayAfterAQuestionWasHeldUp` failed before.
- **Cost.** None.
- **Still open.** The first seed had no earlier reading. In one history the question and then the letter each wait 3 s. In the other the answer waits 3 s, the letter none, and the destination's clock began 3 s higher.
  Both ends read the same on their clocks throughout, and the true ages differ by 3 s. To ask until an answer comes quickly would stop all mail on a long path. So the age errs towards too young.
  `TestAnAgeCountsTheTimeOnTheWayAfterTheFirstQuestionWasHeldUp` is expected to fail. Its one timing had begun to pass, so it now also begins the wait at ten moments after the offer. At three of them the age is 3 s too low.
- **Tried later: one more question** if the first bound is over 2 s wide. All ten moments then gave ages within 8 ms. But letters over a round trip of 15 s took up to 39 s, which breaks promise 6, and three waits would do what two did.
  The sender cannot tell a long path from a wait, so this is the limit "Unmeasured time", and its test is now `TestLimitUnmeasuredTimeAnAgeLeavesOutAtMostTheShorterOfTwoWaits`. Keeping an old bound does not help for long: at 2% it is 3 s wide after 150 s.
  `TestAnAgeCountsAWaitThatBeganBeforeTheFirstQuestionLeft` has the same two waits. It holds only while a second question happens to leave.
- **Since** then [times of day](ages-behind-a-queue.md) chose within the bound, and now [the links do](../dates.md).
