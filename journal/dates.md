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
  With it, seeds 830001 to 830020 showed no wrong age, though it also moves every run's timing. But `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` and `TestASlowWireCarriesLittleWithoutAnAnswer` failed, which was not traced.

## Bounds in place of a guess

A reading places the friend's clock within its round trip, and the link kept only a point in that range. It could not know that the point was poor, nor which way an error would do harm. Now:

1. **A link keeps both bounds,** and narrows them with each reading. They widen by 0.05% of the time between, and outlast sessions.
2. **An end asks for a reading** when it sees a round trip far quicker than any that had one, and gives one too. Before, the giver guessed, and did not learn that its reading had met a queue.
3. **A date is moved by the bound that can make no letter too old.** For an answer that is the older date, and for a body the younger.
4. **Every reading is timed,** also one that follows a bare answer.
5. **The first readings go in a session's first answers,** before its parcels make a queue.

`survey --shared-media --nodes 60 --from 830001`, with each read's error printed. Each row adds to the one before.

| Rules | Seeds | Reads | Highest, ms | Over 300 ms high | Lowest, ms | Over 400 ms low |
|---|---|---|---|---|---|---|
| d574af7 | 40 | 41,415 | +2,289 | 84 | -432 | 2 |
| 1 and 2, with the middle of the bounds | 40 | 40,170 | +1,468 | 13 | -1,189 | 3 |
| and 3 | 40 | 40,098 | +219 | 0 | -1,189 | 15 |
| and 4 | 40 | 40,119 | +488 | 3 | -1,055 | 4 |
| and 5 | 40 | 40,066 | +579 | 1 | -469 | 2 |
| The same, on new seeds from 910001 | 100 | 112,217 | +333 | 1 | -351 | 0 |

The judge allows 1 s. Before rule 5, a trace of three seeds showed the largest errors on links that had opened in the last 20 s, and one date dropped by a link with no reading yet.
A link that has never had a quick round trip is still [the limit](limits.md#unmeasured-time).

**Not taken.** Frames of busy links with no rate carry 16 bits of the clock, which can serve as readings for nothing. Over 60 seeds that gave +413 and -405 ms, against +292 and -454 without.
The ends' and the couriers' bounds stay apart from the link's: each is five lines, and they allow for different drift and restarts. With the 2% that mail allows, a link's bounds would be 6 s wide after 5 minutes.

**Two tests failed on the way.** Neither was about clocks.

- *A wire of 2 kbit/s was given up* in 106 of 3,000 runs, against 23 before. That is why a longer first ping had mattered. A knock comes late out of the queue, so the leader dials though it has a session.
  Hearing the friend calls such a dial off, but not once four had gone unanswered, and the late answer then ended a working session. It now does, and 5 of 3,000 fail, all late on a lossy wire.
- *An idle radio of 1 kbit/s took just over 1% of its channel* in one seed, with no reading asked for. Twelve seeds had been at 0.94 to 1.00% before. Each ping and answer repeated that its sender takes fine parts.
  That now ends once both have heard it, which gives 0.87 to 0.94%.

On real processes at 03172fc, four runs with wrong clocks, pauses, one-way delays and overload had 19,003 messages. No age was too high, and none over 50 ms too low.

## Two boots with nearly one clock

Of 20,000 search seeds from 960000000, only 960017602 had a wrong answer: an age 2.3 s too low. The links were right. A piece that had left for the destination's last boot reached the next.
Each boot's clock starts at random within 199 days, and a reading over 10 minutes from it was taken for another boot's. These two were 143 s apart. That befalls one restart in 14,000, and an age could as well be minutes too high.

No reading is below its clock's start, so a second is enough on that side. One can be too high by its question's wait, and by drift, which grows with the boot's age. So that side now allows a second and a quarter of that age, up to the 10 minutes.
A piece that is wrongly doubted only comes again. By arithmetic, a piece that comes 2 s after the start is now mistaken in one restart in 4 million. A wider range of starts would add a byte to every piece, and was not built.

### Naming the boot

Rarer was not enough. Every datagram already has its sender's boot in its header, as 64 random bits. So a sender knows whose clock it has read, and only the way back costs bytes.

**A piece's reading has the boot added to it,** in eight bytes. That is one byte more than the plain reading with its framing. Any other boot subtracts its own number, and gets a time at random among 2^64 ms.
A piece that is repeated after a timeout must be readable by 891f273, and is the likeliest to meet a new boot. It has both forms, for ten bytes more. The first draft had only the short form, and its review proposed only the plain one there.
The sender also forgets its bounds when the boot changes. It had guessed that from their distance.

**The sender made the same guess about its own boots.** Its serials start at random among 2^21, and an answer to its last boot passed if the serial matched. With that forced, an answer that was 5 s old put 5 s on the piece's way.
An answer's first serial now has 19 bits of the asker's boot with it, for two bytes more, or five in the long form.

| A datagram that crosses a restart is mistaken, by arithmetic | Before | Now |
|---|---|---|
| A piece, 2 s after the start | 1 in 4 million | 1 in 2^52 |
| A piece, an hour after | 1 in 4,000 | 1 in 2^42 |
| An answer, for each serial | 1 in 2 million | 1 in 2^40 |

With an end on 891f273 the first column still applies. `stamp_test.go` in mailbox forces both coincidences, and each test fails without its rule.
Search seeds 971000000 to 971001999 had no loss or wrong answer, and the same eight were late with and without the change.

| Not taken | Why |
|---|---|
| Count boots on the disk | An image, a lost disk or a boot that cannot write repeats the count. |
| Doubt a sender that this boot has not told its clock | The first old piece gets it told, and the second then passes. |
| Have the seal cover the receiver's boot | It gives all 64 bits for no byte. But a piece for the last boot then does not open, so it costs a timeout and not a round trip. For answers that would do no harm. It was not tried. |

Three more numbers tell boots apart, and were left: a mark's boot with 31 bits, and a keeper's life and a courier's serial, which are 32 bits wide. The first two are stored.
A link guesses its friend's restart from the clock's distance, but keeps only what lies within the new reading. So a wrong guess costs at most that round trip.
