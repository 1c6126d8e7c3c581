# Held entries and closed eras

All figures are from the mail search (a pretend network) or the whole-node search (the simulator).

## The problem

Three faults remained after the fence of [exactly-once.md](exactly-once.md).

1. An entry was between the disk and the keepers as most friends went out of reach. The few that were left confirmed it, and
   a client read it. After a lost disk, the other friends vouched for its era without it. It came twice, or was called
   `expired` (seed 715826).
2. A late keeper brought back an entry that nobody had confirmed, and that undid a refusal (706614). Runs did not say which
   eras the refusing boot had owned.
3. A node that restarted with most links cut ended waiting mail as `unknown` within seconds, though no disk was lost. The
   outside check saw that for 0.22% of its mail.

## Options for the first

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A boot needs both keepers, or every friend | One restart in five in a storm is beside a dead keeper, and would be blind. |
| The sender confirms the destination's boot before each first message | It closes the hole, for a round trip on nearly every message. |
| Treat letters that left near the time of the crash as doubtful | The window is the 5 s that a node may take to notice a cut. Ordinary kills would lose mail. |
| Take the entry back, and have it sent again | The old keeper may have it. A later boot would show what was since refused. |
| Move it to a new position when it is safe | A branch of history that has the old position shows it too. |
| Stop the inbox at it | Every other sender waits for one that may be beyond the cut. |
| **Leave it in place, let cursors step over it, and ask its sender to rename it** | The cursor is an exact record for each client, in every branch. |

The old "proof" that no protocol can do this ([fault-search.md](fault-search.md)) assumed that the sender sees the same in both
worlds. With a rename it does not. What remains impossible is a message that was in flight at a crash, when the next boot is blind.

The price is one more sync before each receipt, to remove the mark that the entry is held. Without it, a crash just after a
receipt followed by a blind boot would hide a message that its sender calls `delivered`. The client's read does not wait for it.

## Closed eras

A boot now takes mail only under eras that it began, and never reopens one. So what a disk knows of a closed era stays true
however old the disk gets, and a blind boot can own it. Each restart costs each old correspondent one round trip.

Mail that is still in doubt waits for the missing friends, unless later mail stands behind it. I first meant to keep reporting
`unknown` at once, since a user can act on it. The interface has no failure before the deadline, and waiting turns many of these
into deliveries, so it waits.

| Whole-node seeds 1 to 3,000 | Ended as `unknown` | Late or lost to a blind start (`dilemma_unknown`) |
|---|---|---|
| Before | 627 | 435 |
| Held entries and closed eras | 625 | 412 |
| And waiting | 332 | 262 |

Closed eras gain little here, because the search aims its kills at messages in flight. Some of the fall in `unknown` is mail that is
still `pending` when a run ends; the second column counts that too.

## Wrong on the way

| First try | What the search showed | Now |
|---|---|---|
| A list of the last 64 eras | A flapping keeper used them up in minutes, and old mail became `unknown` (702104). | Eras are numbered within a boot, and the latest includes the rest. |
| Publish the last boot's era until the new one is kept | That era had never reached a keeper either (720502). | Only what a keeper has is published. |
| Hold only the marked entries | Damage took one mark of three, and the last entry passed the others (50). | Later entries of a stream wait too. |
| Hold a hidden era's entry until its sender speaks | A rollback brought back the mark of an entry that had been delivered. Its sender never asked again (713093). | A disk that is known to be old drops its marks once the history is complete. |
| Mail to oneself goes the usual way | A minority confirmed its entry, and a rollback delivered it again (71783). | It is taken in the batch that accepts it. |
| Two seconds in hiding after any stumble | With 10% loss and two friends, a 64 KiB message never finished. | A request reopens a plain era at once. Only publishing waits. |

## Tests that changed

- The mail search wanted every message settled 30 s after the faults end. It now lets deadlines pass, and fails if anything
  arrives in that hour. Mail that it excused as `unknown` may now be `expired`, if the destination disowned an era to that sender.
  Any failure before a deadline now fails it.
- The whole-node search counts the same causes apart as before, but no longer needs the state `unknown` or an early `expired` to see them.
- `TestOneOfTwoFriendsDoesNotVouchForALostDisk` needed the first fault to happen. Its successor wants `delivered`, once.

## Shown only once the mark is gone

An entry used to be shown as soon as its keepers had it, while the removal of its mark was still on the way to the disk. The audit killed a node 14 ms after a read. Its blind boot held the
entry again, and so did not list mail that was read and not acknowledged. Clients now wait for that sync, as receipts did. In four simulated storms of 2,000 nodes it adds 5 ms to the
median, and 3 to 22 ms to the p99. Writing the mark only when it is needed would cost nothing, but a crash before that write would show an entry that no keeper has.
