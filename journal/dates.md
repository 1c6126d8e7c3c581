# The links time a wait

Figures are from the simulator, unless they say otherwise.

**The problem.** A sender reads its destination's clock somewhere within a round trip. 891f273 put the whole wait on the answer, so load made ages too low.
[Times of day](bugs/ages-behind-a-queue.md) mended that, but a clock 3 s ahead and one held answer then made a first letter 3 s too old. The ends cannot tell those apart. The links can, since each has had quick round trips.

**The rule.** Friends tell each other their monotonic clocks now and then. A packet may carry the moment at which it was made, and each node moves that onto its own clock.
Nobody times a wait, so it does not matter where that was: a queue, a resend, a wire, a paused process's socket. The round trip between the ends still bounds the result, and so what a lying relay can do.
Only an answer with a clock, a pouch's offer and an unasked letter are dated. The first two lost their time of day, and a name no longer keeps a reading.

| Case | Error before | Now |
|---|---|---|
| A clock 3 s ahead, and the first answer held | +3 s | under 0.5 s |
| A clock an hour out, and question and letter held for 3 s each | -3 s | 42 ms at most |
| An unasked letter held for 3 s, and its sender's clock 3 s ahead | -3 s | 6 ms |

The third had been called a limit. On real processes the overloaded town of seed 1338183 held: no breach in 23,964 messages. The judge no longer excuses an age because an end's clock was set while it ran.

**Cost.** A date is 4 or 5 bytes, where the time of day was 4. A reading is about 6 bytes: five as a session opens, and one every 5 minutes. No packet is added, and no letter waits.
Ages are less fine than perfect times of day made them. Across two links one was 2 ms too high, so all lean up to 50 ms towards too young.

| Not taken | Why |
|---|---|
| Each holder adds its wait, past a threshold | A parcel's bytes are fixed when it first leaves, so it misses resends. It also misses wires, and many short waits. |
| One more question if the two guesses disagree | They also disagree on a round trip of 15 s with right clocks, where that breaks promise 6. |
| Correct the age later | A client has read it by then. |
| Keep the times of day for ways through 891f273 | There they would still trade one wrong age for another. Such a way has that release's own rule. |

**What failed.**

- A reading in a session's first ping. A wire of 2 kbit/s then failed its test in 52 of 3,000 runs, against 11 with no readings. In the third ping it was 15. Why the first ping's length matters was not traced.
- A reading every 30 s took an idle radio of 1 kbit/s from 0.95% of its channel to over 1%.
- Readings in the answers to a session's first 12 packets. Across a link of 3 s an age was then out by the whole round trip. The answers are counted instead.
- A link that opened behind a one-way queue was 1.5 s out for 5 minutes. It now gives a reading when its quickest round trip falls.

**Left.** A link whose directions always differ is [a limit](limits.md#unmeasured-time). Readings are spaced for crystals, not for the 2% that mail's bounds allow, and the simulator's clocks do not drift.
If a monotonic clock runs that wrongly, or stands still while its session lives, dates are out until the next reading. An age is then out by no more than its question's round trip.

## An attempt to refute the limit

For one link whose directions have always differed, the two histories hold. But the node is also wrong where they do not. All clocks are right here, and each figure is from one seed.

| A link's history | 891f273 | f45e1f3 |
|---|---|---|
| Quick for 290 s, then 3 s back for 20 s | 0 | +1.45 s |
| The same, but 3 s on the way there | -3 s | -1.55 s |
| Quick for a minute, then 5 s back for 2 s or more | 0 | +2.45 s |
| Five links in a row, each always 600 ms back | 0 | +1.45 s |

The first three are a known issue, since clocks drift by at most 0.4 s in 20 s. By the code, a reading replaces the offset if its round trip is near the quickest *recent* one, and a new session starts with no offset. Neither was traced.
Keeping the last close reading for each friend, with bounds that widen by the drift, was not tried. The last row is the limit, with no link that differs by seconds.

At f474800, `survey --shared-media --nodes 60 --from 830001 --seeds 20` had wrong ages in 830001, 830002, 830004, 830006 and 830018. Since [scouts have dates](bugs/a-scout-lost-its-date.md) only 830001 and 830004 do, which were not traced. Five of its eight floods were late, and 830012 did not drain.

## Many restarts

Search seed 742000020 had an age 1.4 s too low after 270 boots of its destination. Each boot that wrote left a margin of 10 ms out of the time spent off, so that nothing fails early, and those added up.
A batch now gives the time of day that matches its clock, less the margin, so the next boot leaves out the same 10 ms. In `TestAnAgeOutlastsManyRestarts` 50 boots had lost 507 ms.

## One more cure, and one that is not taken

- **A link keeps its closest reading,** across sessions, for as long as later round trips leave room for it. Both cases of `TestAnAgeIsRightJustAfterALinkHasSlowedOneWay` now hold. Alone, that mended neither 830001 nor 830004.
- **Not taken: a gap between readings that doubles from 0.1 s.** In those two seeds, offsets were 0.4 to 0.7 s out on links whose quickest round trips were under 60 ms. None of their first readings had come with a quick round trip, and the next was 5 minutes away.
  With it, seeds 830001 to 830020 showed no wrong age, though it also moves every run's timing. But `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` and `TestASlowWireCarriesLittleWithoutAnAnswer` failed, which was not traced. So the bug stays open.
