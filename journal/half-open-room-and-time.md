# Room and time for the past of a half-open node

## Room

Nothing is freed while a node is half open, so new mail could leave no room for the past, and the node never became whole (F138).

| Option | Result, with real processes on a disk of 40 MB |
|---|---|
| Keep back what friends list, and half of the rest. | Kept. It ends both of the testers' cases. With 22 MB that only the absent friend holds, 13 MB of new mail still leave no room. |
| Free what is acknowledged, whatever readers the past may name. | Not built: a reader from before the loss would miss that mail. |
| Let the owner give up the friends that hold the past. | Not built: it begins an era, so mail under way becomes `unknown`. |
| **Read the past without storing it, and then free what all its readers have had.** | Kept. The node is whole 2.4 s after the friend's return. The past crosses the link twice. |

Keeping room back had a cost of its own. A tight disk stores only the newest batches while a friend is away, so mail to any name whose bit was in the last signpost waited until the node was whole: 3 of 200 simulated floods were late by minutes. The node now reads the rest without storing it in that case too, and none of 300 was late for that.

The first try failed for a disk that 0.7 had filled: it had not even room for the record that frees mail. The disk can only drop its oldest records, so 2 MB of those, which friends hold, move to memory for the seconds until a trim ends them.

## Time

Eleven files applied a skew by hand, a person's row applied none, and a half-open log went by the date alone (F141, KW5, KS12). `Log.Correction` now has every correction, and friends overrule the date while the log is half open too.
The outbox, alerts and couriers keep readings in memory, and cannot know the retimings until a replay has ended. They get the same sum in two steps, `Replayed` and `Shift`. Keeping each record's home and asking at every use was not tried: the timetables are sorted by those readings.
A prototype's first form of this failed 24 seeds of the search, though it passed every script. The order of a half-open era must outlast the next catch-up, or the skews are worked out against the wrong term.
