# A first text waits for hours on a radio of 1,200 bit/s at 1% (partly fixed)

**Found by** its fixer (a model), in the simulator, while following up the 50 minutes that F114's fix had admitted. All figures here are simulated.

**How it showed.** A text that was offered within 5 s of the start took 10 hours, or had not come after 20.

**Arithmetic.** With no limit, a start and one text take each end about 16 s on the air. Only 9 s may be used at once, the rest comes back at 27 s an hour, and heartbeats take nearly half of that. So this protocol needs about half an hour.

**Cause of the rest.** A letter leaves once the note of its era is at a friend. While that copy waited for airtime, an earlier question timed out. The queue took the name for silent and voided the note, which is one more record to copy. The next answer began it all again.

**Fix.** A queue whose first letter waits for its note counts no timeout, as was already so while it waited for its first copy (`heldUp`).

**Measured** on 70 starts at 1,000 to 1,400 bit/s. Five had no text after 20 hours, and now one has none. At 1,200 bit/s the slowest takes 4 hours, and the usual one still 20 to 50 minutes. None became slower.

**Tests:** `TestAFirstTextIsNotStoppedByItsOwnNotes`. `TestAFirstTextTakesLittleMoreThanItsAirtime` is expected to fail.

**Still open.** A name whose route is rationed or gone still voids the note. A friend whose copy is 20 s late is asked again, though the answer only waits for airtime.

| Tried and dropped, each by itself | Result |
|---|---|
| Save up airtime, and spend it in bursts (six forms) | The worst start took 2 to 3 hours, but usual ones several times as long. |
| Keep half as much in reserve | 26 of 70 texts had not come after 20 hours. |
| Remember all questions that were given up | No change. |

## A clock that is set between two runs

That renewed an allowance (F118), since the file `airtime` goes by the time of day. It now also has the time at which the system began, and its entries move with that. The test is `TestSettingTheClockBetweenTwoRunsChangesNoAirtime`.

Across a reboot, a clock that was set forward looks like time spent off, and a node with a lost folder looks like a new one. Each still renews one allowance. Waiting 20 minutes at each such start would be right in both, and was judged the greater harm.

## A second attempt

A trace of the start that takes 4 hours at 1,200 bit/s: each end gets 84 bytes back in 75 s, and its heartbeat takes 39 of them. So one full frame leaves every four to seven minutes. Each answer is then older than every timer above the link, and the directory, the copies and the outbox all ask again.
The manual's 6 s for a text (LK10) assume airtime in hand. A start needs 16 s of it, and LK8 allows 9 at once, so at least 16 minutes are arithmetic. The rest is waste.

| Tried and dropped, on 12 starts at each rate | Slowest at 1,200 bit/s, minutes | At 1,000 |
|---|---|---|
| As it is | 695 | 141 |
| Drop the directory's upkeep while airtime is scarce | 247 | 4 had none in 20 hours |
| Four times as long between repeated questions | 2 had none | 4 had none |

Of 21 starts at each rate with other seeds and waits, the slowest at 1,200 bit/s took 10 hours, and one at 1,000 had no text in 20. Rarer heartbeats would need keys that live for over 2 minutes.
