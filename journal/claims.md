# Positions and claims, as built

[The design](half-open.md) and [its model](../internal/lab/floodmodel/README.md) say what a sender must show to a half-open node. This entry has the choices that they left open, and where the build differs from the design's tables. Figures are from the simulator.

## What a position costs

`voltmesh-lab radio pair --ideal`: a text of 12 bytes took 813 bytes in 8 frames before, and 821 in 8 with positions in the receipt and in the outcome's copy. Later work on the links has lowered both.

| On the wire | Bytes | Verdict |
|---|---|---|
| The whole mark in a field of `Taken` | 9 to 17 | No |
| Only the place, in such a field | 3 to 5 | The design's. But an answer with no `Taken` also moves the sender's last, which then has no position to shorten the next one from. |
| **Only the place, as the number of a report that earlier releases skip** | 2 below place 32, 3 below 4,096, and 4 below 524,288 | It ends every answer that has a last. |
| The place in place of `Proof` | Would save 4 | Senders on 0c78beb7 show the proof back, and a destination must be able to check it when it lacks the entry. |
| The place's low bits only | Would save 1 or 2 | Both ends would have to agree on a base while answers are in flight. |

The design sent the short form whenever the request's `Heard` was taken in this boot. But a sender that has just been upgraded has such a `Heard` and no position, and would never get one.
So the destination remembers which boot of the sender it has told in full, and shortens only once that one has shown the number back.

## No record for each name

The design had a record for the position of a name whose outcomes are forgotten. But the outbox has always kept one outcome for each name, for its era and its last. The position joins that, with its term written relative to the era.
An outcome of 0c78beb7 has no position, so that name allows no claim until its next receipt. A name with no such outcome has never taken anything.

That outcome was chosen by the highest era, which can now go down. It is chosen by the highest number taken instead.

A store that was imported from before 891f273 does not say to whom it has written, and never claims. The mark for that is written while its archive has anything left. One whose archive had emptied before this release could wrongly claim "none" to a name that still has such mail unread.

## A claim goes with questions, not with pieces

A full piece leaves no room for a claim. So the node admits one boot of a sender, and takes its pieces with none.
That is as strong as the model's claim in each request: a sender hears of the era before it claims, so nothing that it sends afterwards can be among the lost entries.

A wait acknowledges nothing. A sender that must wait therefore asks as seldom as it does a name that is off, and needs no timer of its own.

## When to abandon

| Rule | What the search found |
|---|---|
| As soon as the node says that it would help, if a later letter is 10 s old or the stranded one has failed | A sender that returns is often the last dark friend. It called a letter `unknown` 12 ms before the node was whole (`--aim flood`, seeds 5201098 and 665000733). |
| The same, but no sooner than 5 s after the node first says so | A tester refuted it as a limit. One sleeping friend and a timer dropped a pending letter that disks still held, where a wait is right in both histories. |
| **Only a letter that has expired or been cancelled, and after those 5 s** | Kept. In a simulated flood of 1,000 nodes (seed 77101) it delivered the same 15,417 letters with the same p99, since asking first leaves few under way. A sender that cannot wait cancels. |

A letter whose last piece has never left is taken back instead. One that is provably younger than the half-open era is not, though the same rule holds for a new era: the old era may go on, and take a courier's copy.

## The merge

An old letter is outrun if a later one to its name may have left. The log's notes cannot show that after a restart, as a trim folds them into their letters, and letters also leave once the node is whole.
So a half-open outbox writes one record for each name and term, in the batch of the first note.

## What the model leaves out, and the search found

- **Mail to the node itself** passed unread mail from before the loss. It cannot be pending, so it gets 503. An alert's own name waits, and expires once the node is whole.
- **A key that is repeated at a half-open sender** makes a new letter, and a cursor got its outcome twice. No rule can tell it from a new key when it is accepted, and refusing all keys would stop nearly all mail. The destination's last shows whether it knew the key, so a cursor gets `lost_place` only before such a delivery, or before a failure.
- **A carried letter that was outrun** counted as under way, so couriers were never asked about an earlier one that had been refused. That stayed `unconfirmed` until the later deadline.
- **A letter that was accepted while half open** became an orphan if the catch-up ended in doubt, and could end as `unknown` without ever leaving. The node has all its own notes from that time.
