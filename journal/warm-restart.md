# A warm restart, and books that may lag

All figures are from the simulator, one run each, on a machine that was heavily shared.

## The problem

In a hurricane of 40,000 real processes, letters waited minutes for addresses. A fifth of the nodes restarted with nothing, elected new landmarks,
and took new anchors. Each new landmark copied a book of 8 MB, the copying yielded to lateness, and a look-up that a book could not answer went only to
its neighbours. The run also ended with 414 landmarks, for an aim of 300.

## What a restart keeps

| Option | Result |
|---|---|
| Reach and role, with a new landmark ID for each term | The study's model. Every address in the district still changes, and every page is new. Not built. |
| **The same ID for good, with anchors, book and correspondents** | Addresses are good as soon as the fields are back. After a power cut of 288 nodes, the landmarks and over 90% of the addresses are as they were. |

A fixed ID broke the rule that a page is described by its length, since a landmark may have lost its last lines. So pages have editions.

- A term begins with a new edition, higher by a random step. A landmark that hears of a higher one of its own goes past that.
- A member may not have noticed the new term. So the landmark tells nodes whose fields it holds, and that have not said hello.
- The lines of the last edition serve until the new one is whole. New editions are sorted by ID, so all three pages of a node would otherwise lack it at the same moment.

Wrong guess: a stale page does no harm. With the caches of a shuffled network, one letter in 24 had not arrived after 30 s. The book gave the three nearest
of the pages that listed the name, and all were stale. Earlier editions now count last, inherited members are struck off at the first call, and a look-up
in doubt draws its three at random.

A landmark that restarts twice within five minutes waits, as everyone hears it come and go. It does not wait if the landmarks around it are missing too.

## A book that lags

The study passed each missed question on to the owner of a missing page. Here the landmark asks on its own behalf, so that many askers and their repeats cost
one question, and the record stays in the book. Lines have their own window, which lag does not shrink, and travel as signals.

| Starved hurricane of 3,000, seed 1 | Late letters | p99, ms | Packets, millions |
|---|---|---|---|
| Before | 96 | 8,178 | 10.4 |
| Warm restart, seeking, lines as signals and rare narrowing | 0 | 6,666 | 9.9 |

These four were not measured apart, and that run had none of the later work on links and adverts. The study has the gains of its own versions.

`thin` at 2,000 nodes has small books, and went from a p99 of 672 ms to 654. To stand for 40,000, lines were padded 20 times and records 7 times, with
16 landmarks. No letter was late, and p99 was about 1,300 ms. One look-up in six was sought, which took 335 ms at the median against 51. The far towns had
only a third of the records after 175 s. Holding records back while lines arrive in bulk got 6% more lines across in 70 s. A wider least window for lines gained
as little, and was left out.

## The extra landmarks

They appear in a cold start on crowded cores. The cause is not lag itself. Each node counts down from its own first link, and those come up seconds
apart. So some of the lowest ranks are late, the size is underestimated, and ranks serve that should not. They are not high enough to retire.

| Landmarks among 2,000 nodes, where 72 is right | 150 nodes a core | 400 |
|---|---|---|
| Before | 99 | 124 |
| Everyone waits until the estimate is still | 119 to 138 | 155 to 185 |
| Each doubling of rank waits longer under lag | 92 to 96 | 113 to 120 |
| **While the estimate grows, only the lowest third of the serving ranks go** | **72** | **86** |
| The same with a fifth | 83 | |

The real run kept no log of its elections, so this is the likely cause of its 414, and not a proven one.

## Anchors after a fault

| Hurricane of 1,500, seed 2 | p99 of the worst 10 s, ms | Adverts, millions |
|---|---|---|
| Before | 5,431 | 5.03 |
| **A drift of 2 nepers counts as still** | **3,478** | 4.95 |
| A node that has one good anchor waits 15 to 30 s to replace the others | 6,615 | 5.28 |
| Reach is given back at once only from 16 spare nepers, and not from 8 | 5,431 | 5.01 |

## Members that lie

A landmark's ID is now its node's, so its rank follows from a certificate. With 24 made-up fields of low rank, 15 of 19 real landmarks retired. They now retire only for
landmarks whose records they have checked, and none does. Made-up landmarks can still become the anchors of nodes near the liar, or a book's neighbours.
Ending that needs signed answers to hellos, and a rule for anchors that stay silent which overload does not set off.

A datagram from an unknown sender began a look-up of 20 s. It now causes one question at most, and takes no place among the look-ups.

## Narrowing

With all of the above, seven of ten starved hurricanes still had late letters. In the one that was traced, the survivors of a dark town had widened their fields
to reach far landmarks, and lowered them at once when the power returned. A lowered field counts down from its rim, which took 30 s on starved processors.
Letters and the answers to look-ups followed its stale voltages meanwhile. A field is now narrowed only after a calm.

| Starved hurricane of 3,000 | Late letters | p99, ms |
|---|---|---|
| Seed 41102, before | 4 and 5, on two builds | about 7,000 |
| Seed 41102, with a calm of 1 to 2 minutes | 0 | 3,649 |
| Seed 41109, likewise | 0 | 5,654 |
| Seed 41102, also with the rules for remnants below | 0 | 3,183 |
| The same with a calm of 10 to 20 s, and fields that begin 3 nepers wider, as they now do | 0 | 4,433 |

The rows also differ by a few minutes of other work on links and mail. A calm of a minute kept a line of 514 nodes from settling, so it is now 10 to 20 s.
The last row sent 6.8 million packets and 17.0 million adverts, against 6.1 and 13.6 in the row above. Its two changes were not measured apart.

The splinters of that town had elected 13 landmarks. A remnant of a large network now elects one for each piece and not three, and a landmark retires only in a calm.
