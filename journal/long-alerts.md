# Alerts whose memory follows the mail in flight

## The problem

At 891f273 an alert wrote a letter for every name at once. A name that was off kept its letter, a queue, a path, a watch and a look-up: 3 to 4 kB.
A cancel freed nothing, since only the name could settle its letter. With 20,000 such names a node passed 32 MiB, and did so again at each start (F55).
The look-ups never ended either: 500 cancelled letters to mistyped names took 150 MB a day of a link (F59).

## Options

Only the last was built. The others' figures are estimates.

| Option | For 40,000 names | Why not, or why |
|---|---|---|
| Refuse long lists on small nodes | none | The clinic's router is the node that must send them. |
| Keep the letters, and drop idle queues and look-ups | 25 MB | Each still takes a record, a lapse and a share of every catch-up. |
| A window of letters | 4 MB | The first names that are off fill it for good. |
| Write a letter once the directory lists its name | 5 to 30 MB | Homes that have just lost power are still listed, and a storm is when that happens. |
| **Write it once a listed name has answered** | 4.4 MiB, measured | A query has no record, so it can be withdrawn. It costs a round trip. |

## The design

- **Packed lists.** A name takes its text and 16 bytes, and 16 more once it has a letter. The API writes a list out from one byte for each name.
- **Nothing changes while the outbox has under 1,000 unsettled letters.** A list whose names are all up slides through that window with no query.
- **Rosters.** The directory polls a set of names that its user stores, and then follows its landmark's arrivals. That needs nothing new of a landmark on 891f273.
  An answer does not say which poll it is for, so rounds are repeated until the share of lost answers makes a miss unlikely.
- **Parking.** The outbox puts a name on a roster if its only mail has failed without leaving. Pending mail keeps its look-ups, which also find a name whose line has not yet crossed a thin cut.
- **Urgent alerts** use their allowance and then go on at the ordinary pace, still marked.
- **Lists may take a quarter as much memory as waiting mail may,** and always 4 MiB. Past that, finished alerts are forgotten, and then a new one is refused.

An alert's end now lapses about 1,000 letters at most, so the halts that let one record stand for many lapses are deleted.

## Measured

Real processes: three nodes, an alert to 40,000 absent names, the whole alert read every 2 s, and no GOMEMLIMIT. The figure is the most anonymous memory in MiB, in two runs.

| Idle | Accepting | Running | Starting | Catching up | Cancelled |
|---|---|---|---|---|---|
| 4.5 | 13.2 | 11.2 | 11.2 | 11.3 | 11.3 |
| 4.3 | 14.6 | 11.0 | 11.0 | 11.3 | 11.9 |

The last name of that list had the alert after about 5 s. `BenchmarkAlertToAbsentNames` gives the live heap in the simulator: 4.4 to 4.7 MiB, most of it for the first 1,000 letters.
The packing and the window were not measured apart.

F59's link carries 2.5 MB a day on real processes, against 2.4 when idle.

On 191 real processes, an urgent alert was delivered to all 190 homes in 0.39 to 0.43 s, and at 891f273 in 31.2 s. An ordinary one took 0.43 to 0.52 s on both. Each had three runs, in turn, with the names looked up before.

In the simulator, 2,200 homes that are up have an alert after 5.4 s, where they took 6.1. Behind 2,000 absent names it is 11.0 s, and was 13.3 (one seed).

The search's lists are too short to be queried. With the limits set to 1 letter and no short lists, 800 seeds gave no loss or wrong answer.
In two of them a name stayed `unconfirmed` while a friend of the sender was paused or could not write, which is a listed issue.

## What went wrong on the way

- **Old arrivals.** A landmark remembers its last 1,200 or so, and a new roster took them all for news. Names that had long been off got urgent letters. Discarding them made a restarted sender wait a whole round, so they are now polled first.
- **The alert took all of a loaded way.** Its letters used to be accepted while their names were off. Now they are admitted as 2,200 homes return, and single offers got 429. A long alert leaves them half.
- **Queries passed the line for turns,** as they have no bodies. 512 of them jammed a radio of 32 kbit/s: other letters took over 130 s, and 152 homes had the alert where 323 had before. With turns, letters take 2 to 4 s again (simulator).
- **Tests that passed for nothing.** The tests of homes among 30,000 had the homes first, where they still get letters. Some forty tests relied on the slow urgent pace to keep a name unsent, and now assert that state.

## The price

An absent name is `unsent` and not `pending`, and is not in the outbox or the list of outcomes. It needs room on the sender's disk when it returns.
After the alert's end it waits for all the sender's friends, and not for its own. In return it is then `expired` while it is still off.

A finished alert is not forgotten while a later one still owes a letter to one of its names, which can now last until that ends.
Letters that 891f273 has already written stay letters, with their memory.
