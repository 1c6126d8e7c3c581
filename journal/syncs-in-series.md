# Fewer syncs in a message's way

## The problem

A cheap card takes about 20 ms for a flush, and a commit makes two: the records, and then the log's head. The head is how the store notices a disk that forgets a synced sector.
A prototype with one sync reached 112 to 120 ms on emulated cards, but missed 268 of 300 such cases, and was refused.

A lone message made 16 commits. 0c78beb7 made 15, without the last.

| Record | Commits | Syncs before it can be read | Now |
|---|---|---|---|
| The letter | Own, and two friends | 2 own, unless the question hides them | 0 or 2 |
| The note of its era | The same | 2 own, 2 at a friend | 2 own, shared with the letter if the name is near |
| The inbox entry | The same | 2 own, 2 at a friend | 1 own, 2 at a friend |
| The reader's acknowledgement | The same | | |
| The outcome | The same | | |
| That the outcome has its copy | Own | | |

Besides, each other friend syncs a mark within a minute.

## Each change

"Cards" are real processes on six emulated cards (`BenchmarkCards/homes`), one run for each row on a very busy machine. The simulator played a storm of 300 nodes with `--sync-ms 20`, on one seed.

| On top of the last | Simulated median; p99, ms | Cards: to the inbox, ms | Commits | Flushes | KB |
|---|---|---|---|---|---|
| Before | 278; 430 | 220 | 16 | 36 | 137 |
| An escort passes the request on before its sync | 270; 408 | | | | |
| Copies leave after the first sync | 241; 399 | | | | |
| Any friend vouches for a note, and the second copy waits for the outcome | 208; 369 | 169 | 15 | 33 | 132 |
| A letter waits for its note, if the answer takes under half a write | | 123 | 13 | 31 | 121 |
| One sync for the note of what is safe; one sector for a head | | 123 | 13 | 30 | 79 |
| `lazytime` | | 123 | 13 | 27 | 45 |

The two parts of the sixth row were not measured apart. The first saves one flush, and the second 3.5 KiB a commit. It leaves the 36 pages of 16 KiB as they were, so a real card may gain little from it.

Two changes to the choice of friends took a town of 150 from 186 to 184 ms, and from 15.0 to 14.6 commits. A friend that had not been used lately seemed to have a disk that takes no time, and two second copies that were due together often went to different friends.

Side by side, three times:

| Cards | To the 202, ms | To the inbox, ms | Flushes | KB |
|---|---|---|---|---|
| 0c78beb7 | 91 to 92 | 221 to 227 | 35 | 132 to 134 |
| **Now** | 74 to 79 | 119 to 120 | 28 to 30 | 77 to 78 |
| Now, with `lazytime` | 72 to 77 | 116 to 120 | 26 to 27 | 44 to 45 |
| Copies leave before any sync (ab30c61b) | 50 to 51 | 94 to 96 | 30 | 77 to 78 |

| Simulated storm of 1,000, `--sync-ms 20` | Median, ms | p99, ms | Commits |
|---|---|---|---|
| Before | 312 | 497 | 15.6 |
| Now | 240 | 430 | 14.9 |
| With `--stall-share 0.5`, between sound disks, [before](slow-disks-in-the-lab.md) | 316 | 1,390 | |
| The same, now | 243 | 444 | |

## Why a friend may vouch

The note exists so that a catch-up knows whether a letter may have left. A friend that restarts already says that it is not steady, and the catch-up then takes every letter to have left.
So a friend need only remember that it owes a note, and say the same if it is asked before that is synced. The owner calls no friend steady while such a note has no copy.
The model holds in 60 million states (`ok/ask-escorted-early`), and without the rule it takes a letter twice. Owners on 0c78beb7 lack the second rule, so their escorts still wait.

## What failed

- **Copying before the first sync** is 25 ms quicker, and was removed in 8c0aa785. A power cut then leaves a friend with more than the disk, which is the sign of an old one, so the node waits for all its friends.
  The model says so (`without/own-disk-first`), and 4 of 16 power cuts in `TestAPowerCutAtAnyMomentOfALetterBeginsNoCatchUp` did it. So a state can still be [unavailable after a crash](final-states-wait.md#withheld-outcomes).
- **The early escort alone** gained 8 ms, and not 40. On slow disks the answer mostly comes before the letter has its copy, so no body has gone ahead.
- **Early copies ended all escorts** at first, since the note had gone to another friend by then. A note that expects an escort now waits for its second sync.
- **The note's second copy was a hedge.** With that put off, a friend that had just died cost 663 ms where a test allows 600. It now rests only once the first friend has answered.
- **Vouching for long letters** took one seed of a test of overload from under 5 s to 5.3. Eight seeds gave 1.4 to 5.0 s before and 1.3 to 5.3 after, so that may be chance. Long letters gain little, and no longer ask.
- **The store's test of failed writes** failed with `-seeds 25` since it judged a store that hides its last write, which the daemon refuses. The test now asks the same question first.

## What is left

The aims of 220 ms, 10 commits and 20 flushes were missed. These are only reasoned:

| Option | Gain | Why not |
|---|---|---|
| The letter leaves after its note's first sync | 20 ms | A disk that forgets that sector, with the friend out of reach, would hide that the letter has left. |
| One copy of outcomes and acknowledgements until the next batch | Up to 2 commits | Two lost disks would then take back what now outlasts them. |
| The friend keeps the note in memory until the outcome comes | 1 commit | Other mail would wait behind it, unless the owner could call for it. |
| Note that an outcome is safe later, or never | 0.7 commits | More power cuts would end in 503. |
| Each short record twice in one file, with one flush | Half of the flushes | A card that loses its whole last flush would lose both. |

A head that cannot be written at all, as on a full disk that copies on write, still lets its append count after one sync. That was so before.

## A day's writes

Six idle nodes wrote no byte in eight minutes. Messages that were 80 s apart, and so shared nothing, took 141 KB each on all disks together, without `lazytime`.
If each home sends 100 a day, that is 14 MB for each disk. With nine friends and not two, the marks should add about 33 MB: 14 writes a message, of up to 23 KB each.
