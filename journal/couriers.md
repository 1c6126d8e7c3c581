# Couriers

## The problem

Two homes took turns on their generators while 28 others stayed on, and their letter expired. Mail needed a path between two running ends.
Where a fifth of the towns are dark and their homes are on for 4 random hours, 8% of the letters between such towns find one within a day.

## The first design, which was not built

An earlier study kept the promise that a letter which never reached its destination goes on to a new era. So a courier asked before it sent, synced that it had *used* a letter,
and handed unused ones back, in order and under the keeper's token. That took 16 rules, of which a model showed 27 clauses to be needed (144 million states).
It worked only for friends. A courier that was off held up mail after a new era, and one that lied or went back to an image could cause a double.

## What was built

Two changes removed most of that. The sender chooses couriers, so other mail keeps its promises. And a letter that a courier has had counts as having left.
Nothing then rests on a courier's memory, and it is only a slow network, which mail's own model already allows. So it need be no friend, it can hand a pouch on, and it holds one sealed blob for each pair of ends.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is stored | One pouch, replaced whole | A blob for each letter saves bytes (four photos offered minutes apart cross as ten), but shows the courier each letter, and needs an order among them. |
| A letter that runs out at the courier | The destination lets later ones pass it, as the sender would. It writes nothing. | A sealed cancel for each letter gives `expired` one trip sooner, but a courier whose clock jumps would then fail all of them. |
| When a letter counts as having left | When some courier has said that it wants the pouch | At sealing: a courier that is off or full would then cost an `unknown`. |
| How long to wait | 10 s of silence | 30 s, which left 5 s for the key, the note and the transfer. People wait to switch off. |
| Knowing that a name is back | The directory's roster: one question every 8 s, however many names | Watches at anchors, which would be new state at landmarks. |

## Blank receipts

The one thing that a slow network does break is a blank receipt. A direct piece goes by the clock of one boot, so none outlasts a lost disk. A pouch does.
If the ends meet while no friend of the destination can write, the letter is read on a blank receipt. The disk is lost, and the pouch, which shows no receipt, brings it again.

- *The study's rule:* a pouch counts only in the term that it names. Then every replaced disk costs each waiting letter a round trip of days. So does every first letter to a node that has ever caught up, as records give only the era.
- *Built first (92d70a9), and removed:* the sender keeps no blank receipt while a courier may have a letter to that name. Holding back only the carried letter is not enough: a later one is read, the disk is lost, and the pouch brings the cancelled one out of order.
  Mail that never asked for couriers then waited, and a sender that lost its notes caused a double. That was called a limit, as a letter that waits at a courier while its destination replaces a disk "must arrive". It need not arrive on that trip.
- *By the pouch's age:* it spares a pouch that was sealed after the catch-up, but a courier's wrong clock could then cause a double.
- *Chosen:* the study's rule, but only after a blind catch-up, and only until a letter of that sender has come since. That is the test which orphans already had.

The price is one more round trip, once for each sender and blind catch-up. Nearly all catch-ups are blind where friends restart daily. The two histories:
(1) a letter waits at a courier while its destination replaces a disk; (2) meanwhile the ends met, and it was read on a blank receipt.
The destination sees the same in both, and only the sender knows. If records gave the catch-up as they give the era, a pouch that was sealed after it would be spared. That was not built.

An entry that no friend can write holds up later ones until its sender shows a receipt. So a pouch is unpacked only after a friend has written a trial record.

## A courier's clock

At first the courier's word alone let a later letter pass an overdue one, so one clock that jumped failed a letter early. A pouch now has its sender's time of day, and the destination's must agree.
If they differ, the courier's is ahead or the destination's is behind, and nothing tells which. A wait is right for both.
An end whose clock is unset goes by the courier, or each letter that ran out would cost those behind it a round trip.
Ends that call a letter overdue against the courier are not heeded: a clock that is a day ahead would stop all carried mail, and a late letter only turns `unconfirmed` into `delivered`.

## A full tray

A sender cancels its letters for a person whose tray has been full for 10 s. By courier that took a second trip, and its later mail waited. Now the destination lets other mail pass such a letter, as it does an overdue one, and writes nothing.
The sender cancels it once it hears. A refusal that nobody asked for would give `expired` one trip sooner, but would fail her letter even with nothing behind it. For the same reason her own later letters do not pass it.

The reply that a node has no such person asked for no couriers, and so ended every pouch to that name for a day. So did an invitation. At first both were made to ask, but that told couriers of a correspondent when nobody had chosen to.
They now go along only in front of a letter that has asked.

## A destination on 891f273

It takes no pouch, and neither a record nor a card says what a node runs. The sender knows only from an answer in this boot, and then says `no_courier: upgrade`. Couriers still get the pouch, as the name may be upgraded while it is off.

## The model

`internal/lab/couriermodel` has up to three letters and two couriers. Its fourteen systems hold, one of them with couriers that lie about ages.
From every state, each letter can settle with the ends together, and each carried one with them apart. Each of eleven rules has a counterexample without it.
It leaves out pieces, room, keyed repeats, orphans' receipts and the destination's images, which only the search and the tests try.

Its first surprise was its own: an answer in a receipt must say that a last is lost, as direct ones do, or the sender names that last for ever.

## Faults found on the way

- **No key.** On real processes a first letter to a home that was off got no courier. Books now keep absent names' records, but a book that began after the node left has none. So nodes near by answer from their friends' cards.
- **A receipt 38 s late** (search seed 1805 for couriers). A node that had gone off stayed listed for a minute, and the courier's waits had grown by its return. Now any new way or word from a peer ends the wait, and waits grow a third as fast.
- **`hops` counted only the last leg.** The audit found that at once, 114 times.

## What arrives within a day

A fifth of the towns of `voltmesh-lab gen --nodes 40000` are dark, and their homes are on for 4 random hours. These go by paths alone, for 2,000 letters (`voltmesh-lab hours`).
With no couriers 8.4% arrive. If every node kept every letter and gave it to all that it met, 71.0% would, and no design can pass that. In brackets are the couriers for each letter.

| Who gets the pouch | No named courier | Each home names 1 | 4 |
|---|---|---|---|
| Four friends and the named | **18.3%** (2.9) | 31.9% (3.4) | 44.1% (5.6) |
| **Built:** and friends hand it on to those that they name | 18.3% | **41.5%** (4.6) | **50.3%** (8.3) |
| And to their friends | 28.4% (8.3) | 47.5% (12.8) | 55.9% (28.8) |
| And to theirs | 37.8% (17.5) | 51.5% (26.4) | 57.0% (57.5) |
| As built, and the destination's friends | 28.1% (4.6) | 51.9% (8.4) | 58.5% (12.9) |

Handing on to named couriers was the cheapest step. The destination's friends are the next, but nobody is told who those are, and records would have to publish them.
With 8 hours, 55% arrive with no couriers and 80% with friends, of at most 90%. If all towns are dark, friends bring 0.7%, of at most 49%: only flooding helps there.

Whole nodes come near what paths allow. In the simulator, 1,000 nodes with half their towns dark lived through two days, with 2 minutes for an hour, and sent 500 letters:

| | No couriers | Friends | And one named each | The most |
|---|---|---|---|---|
| By paths | 12.2% | 27.8% | 58.6% | 86.4% |
| Simulated | 12.2% | 25.2% | 55.0% | |

The gap was not traced. A quarter of an hour is only 30 s there, and a stranger's key cannot be found in a piece that is cut off.

## What it costs other mail

A simulated storm of 1,000 nodes in which no letter asks has the same p50, p99 and bytes before and after, to the last digit.
