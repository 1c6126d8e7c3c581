# A directory for 200,000 names

Figures are from the simulator, unless marked. A first letter is the first between its two ends. Those that took over 1.5 s with whole books are left out
of every row, since most waited for a fault. That favours whole books: choosing by the other side moved p99 by 3 ms in storms, and by 50 in hurricanes.

## The problem

Every landmark copied every name: 2.0 MB at 8,000 nodes, so about 45 MB at 200,000, all of which crossed every town's bridges.
A book refused records past 131,072, even those of its own members, so newer names were never found.

## Options

The first two were tried in a few lines, with whole books and askers that behaved as if they were divided.

| Churn, 4,000 nodes, 6,867 first letters: p50; p99, ms | 4 groups | 16 groups |
|---|---|---|
| Whole books: 190; 486 | | |
| Books divided by hash, and the look-up goes to the nearest holder | 197; 500 | 209; 515 |
| The same, but the nearest landmark sends the question on | 191; 487 | 197; 485 |
| **That, as built, with pointers** | 190; 487 | 203; 489 |

So the record may come from further off, as long as the question does not go there. Only the draft waits for the record.

| Not built | Why |
|---|---|
| One home for each name, by hash | A crossing of the coast before every first letter ([local-names.md](local-names.md)). |
| Records only at anchors, fetched when asked for | A cold name loses its draft, which is worth 36 ms of p99 ([overlap.md](overlap.md)). |
| All lines everywhere, packed, and only records divided | 9 to 12 bytes a name, and every change of presence still reaches every landmark. At a million the lines must be divided anyway. |
| A packed index with no presence, shelves of records, and lists of waiters at the anchors | The first design on paper. It replaces polls, arrivals and lines, and would have to keep all three for 891f273. Its index lives on as the pointers. |

With groups, one group is the old directory. A hurricane of 300 gave the same report as before, but for the figures of memory. What serves 891f273 is `old.go`, of about 50 lines.

## What it costs

| First letters: p50; p99, ms | Whole | 4 groups, as at 40,000 | 32, as at 200,000 |
|---|---|---|---|
| Three storms of 2,000 | 186; 510 | 187; 511 | 200; 525 |
| A storm of 8,000 | 206; 645 | 210; 645 | 250; 662 |
| Four hurricanes of 2,000, 40 to a core, strain 2.25 | 178; 738 | 178; 785 | |
| The same, choosing by the divided runs | 178; 771 | 178; 767 | |
| `social`, 2,000 | 435; 921 | 442; 947 | |
| `thin`, 2,000 | 206; 1,142 | 220; 1,196 | |
| A storm of 2,000 with `ask_first = false` | 125; 325 | 136; 341 | |

| The storm of 8,000 | Whole | 4 groups | 32 |
|---|---|---|---|
| Largest book, MB | 2.03 | 0.70 | 0.33 |
| Cold start, s | 60 | 47 | 34 |
| Packets a message | 301 | 310 | 348 |
| The directory's bytes a second on the mean link | 37 | 39 | 55 |

No run had a violation. 2,000 nodes have too few landmarks for 32 groups, and take as many as they can. The last three rows of the first table have one seed each.
There the rise is to be expected: with no rider the record is on the letter's path, and on `social` each hop to a holder is long. **With 32 groups p99 rises by 3%, and the median by up to a fifth.**

`BenchmarkBook` builds one book and weighs its heap:

| Names | Groups | Heap, MB | Of that, pointers |
|---|---|---|---|
| 40,000 | 4 | 2.8 | 0.12 |
| 200,000 | 32 | 3.0 | 0.6 |
| 1,000,000 | 64 | 8.8 | 3 |

With 200,000 nodes and 804 landmarks, the largest book levelled at 3.24 MB within 48 s of a cold start, and took 3.27 MB at 13 s into a storm.
Pointers are the one part that grows with the size, by 3 bytes a name. A page's limit of 2,048 bends that to the square root only at several millions.

## Choices within it

- **Agents.** Homes could ask holders for everything, with less code. By arithmetic, a town of 500 with three absent names each would then fill most of a bridge of 250 kbit/s with repeats.
  At first each home also followed the arrivals of every group. Failed mail to 500 mistyped names then took 13 MB a day of its link with four groups, against 2.4 when idle. Now its landmark does that.
- **Agreeing on the depth.** As a pure function of the landmarks in reach, it would double every book in the middle of a split. So it only rises, by hearsay too, and is cut to what the landmarks in reach can bear.
  Wrong guess: that the estimate was good enough for a maximum. Early in an election it divided a network of 8,000. It now waits for most of the landmarks.
- **Counting lines.** A copy counts only its group's lines, so narrowing is a filter and needs no traffic. A page's first line is in every group, since an empty edition would not spread.
- **A dead holder.** A trace showed the destination's answer waiting 2 s for its key. The asker now asks the destination at once, and an agent asks it by its pointer. That was not measured apart.
- **Asking a further anchor for both things, if it is a holder,** saved no packets that could be told from noise, and p99 of three hurricanes went from 745 to 833 ms. Left out.
- **After a heal** agents found all their names at once, while look-ups take turns. Now theirs do too. Asking holders across loaded links changed nothing.

| p99 of all letters, four storms of 1,000 at load 40, ms | | | | |
|---|---|---|---|---|
| Whole | 2,771 | 2,337 | 468 | 658 |
| 4 groups | 3,308 | 1,949 | 511 | 602 |
| **With turns** | 2,871 | 1,897 | 490 | 605 |

## Beside 891f273

These are **real processes**: a ring of 160, with ten letters a second between random pairs, and each node restarted in turn. Every letter arrived within 2 s, and no promise was broken.
The last two runs used a build with four groups forced, and a lease of 40 s.

| Run | Letters | |
|---|---|---|
| All begin on 891f273, and restart on the new program | 1,896 | |
| The same, with groups | 1,896 | No book divided until about 40 s after the last upgrade. Then all did, within 10 s. |
| 83 homes stay on 891f273, among divided books | 996 | |

## What is weaker

- The key of a node that is off is only with its group, its anchors and its friends. A small piece with none of those cannot seal a first letter for a courier until it heals.
- Pointers, depths and leases are not signed. A liar can slow first letters, raise the groups to what the network can bear, or keep books whole up to 131,072 names.
- One landmark of 891f273 keeps every book whole.

About 1,600 search seeds with groups forced broke no promise. They include alerts, couriers, friends, and lost history with `ask_first = false`.
The node tests of names were also run with four groups. After a power cut about 150 bytes a name crossed a bridge, where the test of whole books allows 140.

## The code

The type of 145 methods is now about ten, and the largest has under 40. The two mechanisms that polled are one. But the package grew from 4,500 lines to 5,500,
since groups make nothing else dead.

## A million nodes, on paper

| | |
|---|---|
| Books | 8.8 MB at each of 1,500 landmarks, in 64 groups. A cold one fetches 6.5 MB, which is 3.5 minutes at 250 kbit/s. That is too much for a small router, which should then decline to serve. |
| Pointers | 6% of names meet a false one. A fourth byte, and pointers for only a quarter of the names in each book, would make them 1 MB. By the first table that costs about 14 ms. |
| Rolls | 2,000 members on average, against a limit of 4,096 that well-placed landmarks would pass. |
| Fields | At 200,000 a node holds about 2,400, in 144 KiB. So about 5,400 in 320 KiB, of which 1,500 are landmarks'. The limit of 4,096 landmarks holds to 7 million, but one friend may be the first to offer only half of them. |
| A heal | All 1,500 landmarks' fields cross every link: about 12 kB, or 0.4 s of a radio, for each wave, and there are several. That is five times what it is at 40,000, where it is already the worst moment. |

The last row is the real obstacle. It needs a second level: about 100 landmarks that everyone hears, and the rest heard only in their regions, with both in an address.
State would then grow as the cube root, for a longer path. (Both guesses were wrong: see [no second level](second-level.md).)
