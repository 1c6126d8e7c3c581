# Ages were too low behind a queue

- **Seen** in the clients' record of three overloaded towns of real processes: `age_s` was 1.7 to 2 s too low, in a sender's first mail after its destination's restart.
  It had been put down to the limit "Unmeasured time", with no trace.
- **Trace.** Seed 1338183 was played again with every reading of a clock printed. It had 98 wrong ages. No piece of 12,453 went untimed. But 194 of 2,911 readings left the sender over 1 s wrong, and one 10 s.
  30 were first readings, 29 the first of a new boot, and 135 later ones.
- **Cause.** A sender took the whole wait for a reading to be on the answer's way. On a crowded way it is the opposite: a request queues with the bodies, and its answer passes them.
  So the "two waits" of [the limit](age-after-a-held-question.md) were one standing queue, and overload alone was enough. 891f273 has the same rule.
- **Fix.** An answer gives its time of day with its clock. The round trip still bounds the clock from both sides, and the times of day choose the point between those bounds.
  If they are over 1 s outside, their last difference is tried, and then the old rule. A destination whose requests seem to come before they left gives its clock again at once, and not after 20 s.
- **Tests.** `TestAgesAreRightBehindAQueueThoughTheDestinationRestarts` pauses nothing. Three of its six towns had ages wrong by 1.7, 3.4 and 5.2 s. Now the worst is 0.37 s, also with clocks an hour apart.
- **Cost.** Four bytes in an answer that gives the clock. No packet, and no letter waits.

| Not taken | Why |
|---|---|
| A second question before the letter | It breaks promise 6 at a round trip of 15 s, and waits in the same queue. |
| A question as a signal, beside the letter | It adds packets just where links are full, and does nothing for a pause or a cut. |
| Correct the age by a later reading | A client has read the letter by then. |
| Each relay adds the time that it held a packet | It costs bytes on every hop, and misses time in a wire or a paused process's socket. |
| The middle of the bounds | It halves this error, and makes one held-up answer enough for another. |

**The price.** In one history the clocks agree, and the question and the letter each wait 3 s. In the other the destination's time of day is 3 s ahead, and only the answer waits.
Both ends see the same. The age was too low in the first, and is now too high in the second. That needs a wrong clock, and the error is at most the clock's. The first needed only load, and had no bound.
[Dates](../dates.md) have since replaced the times of day, here and at couriers.

**A wrong guess.** The first design kept only the last difference of the times of day. On paper, one pause in the middle of a turn would have spoiled that for as long as the mail went on. So agreement is tried first.

**Afterwards** the same overloaded town held on real processes with seeds 1338183, 1304173 and 1425003: no breach in 78,430 messages.

## The same kind, at couriers

The simulator's judge had never looked at an age, and the audit's only for one that is too high. Once the first did, 4 of 150 seeds of `--aim couriers` from 7500000 had ages 1.1 to 1.4 s too low, with right clocks.
A pouch was dated by its first offer alone, as if that took no time. So one wait was enough, of any length, and it also let a letter in that much past its deadline.

Each piece now gives the age too, and the oldest counts, which mends one wait whatever the clocks say. A piece left after the first reply, which bounds the age from above, and the times of day choose between the two.
`TestAPouchsAgeCountsItsTimeOnTheWay` has each case. 600 such seeds then had no wrong age outside the limit. It costs up to five bytes a piece.

## And after an image with no mail

3,000 further seeds had one wrong age, by 13 s (7600623 of `--aim mail`). The log's clock goes on from its last batch, and an image from before the first has none. So the clock began again, behind the times in the lost branch.
Deadlines were late by as much, which is all the time that the node had run. Stretches that turn up late were already mended by the time of day, and a lost branch now is too.
It is compared where the branches meet, so that a step of the clock within either does not count. `TestAgesAndDeadlinesOutlastAnImageFromBeforeAnyMail` gave an age of 34 ms for 40 s before.
