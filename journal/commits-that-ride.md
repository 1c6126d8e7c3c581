# Commits that can ride on others

A message took 18.1 commits at 40,000 nodes, against a target of 16. In a simulated hurricane of 1,500 (`coast.py`, starved processors) it took 17.4. Every commit was logged with what it held.

| For | Commits a message | Can it ride? |
|---|---|---|
| The letter, its era, the entry, the acknowledgement and the outcome | 13.4 | Each is waited for. |
| [Notes of waiting letters](waiting-letters.md), and their ends | 1.7 | The ends of delivered ones did, and that was taken back. A later note lets new mail pass more older mail. |
| Marks for friends that have had no batch for a minute | 0.8 | They are what the others ride on. |
| That an outcome has its copy | 0.6 | [More power cuts would end in 503.](syncs-in-series.md#what-is-left) |
| Readings of the clock while a deadline is near | 0.5 | Two thirds are their copies. Without those, a deadline could pass late after a lost disk. |
| Starts and the rest | 0.4 | |

So **the target is missed,** and what is left buys something that the promises name.

## The ends of notes, tried and taken back

A half-open outbox learns from the destination that a letter has arrived. It needs the end of its note only if the destination has lost that too.
In 39866e68 the end shared the outcome's commit, and went to each other friend with its next batch or mark. Cancels and failures were still told at once.

| Simulated | Without | With |
|---|---|---|
| Hurricanes of 600, three seeds: commits a message | 17.5, 17.7, 17.5 | 17.0, 17.3, 17.1 |
| Their p99, ms | 2,062, 1,948, 1,343 | 2,010, 1,852, 1,284 |
| Their slowest resume, s | 25.6, 30.3, 23.7 | 37.1, 30.3, 22.0 |
| 200 calm nodes with syncs of 0.25 s and shared commits, one seed: commits; syncs | 28.3; 39.1 | 22.9; 34.7 |
| Their median; p99, ms | 2,510; 3,705 | 2,383; 3,647 |

The first seed's slowest resume was not traced. On one seed each, a storm of 1,000 went from 15.1 commits to 14.9 and from a p99 of 397 ms to 394, and `shapes.py radio` with 600 nodes from 15.9 to 15.7 and from 1,365 ms to 1,376.
Three seeds of 2,000 nodes on islands went from 17.0 or 17.1 commits to 16.4. Their p99 was 17.9, 18.6 and 22.8 s, and is 23.7, 24.6 and 16.7. They had 32, 18 and 62 violations, and have 36, 70 and 11.
The first two looked like a regression, and the third reversed them. That was not traced.

**The cost** is a wait, after three faults. The sender loses its disk within a minute of the delivery, both keepers of the outcome are absent, and the destination loses its disk or keys. New mail to that name then waits for a keeper, or for the old deadline. That window was one second.

**It was reverted,** since two pinned seeds of the survey failed with it, and pass without.

- In 1390146, a link carried 153 B/s of copies when all mail had ended 30 s before. Up to 16 batches of ends waited for each friend's mark, which comes after a minute. With at most 8 the seed passed, but ends would still come that late.
- 830027 had late mail from that commit on. That is mostly its dice: 8 of 16 were late with the change, and 6 of 16 without. [Its lateness is older,](bugs/ka60-lengths-fell-minutes-late.md) and is still there.

A second try should send the ends within 30 s, and only hold them where disks are slow, which is where they gained most.

## The export's lines

`BenchmarkOneClient` had gone from 7.5 commits a message in version 0.7 to 8.5. An outcome rests for a moment if a later letter is under way, to share the next one's commit.
The export's line for it had come to be written during that rest, in a batch of its own, which ended it. The line now waits for the rest's end.

On real processes, three runs each gave 7.0 to 7.1 for version 0.7, 7.8 to 8.1 before this change, and 6.9 to 7.0 with it.
