# Exactly-once delivery

## The problem

A message must enter the inbox once and in order, and `expired` must be true, although either end may come back with an
old or empty disk and a clock in 1970, and a paused relay may release packets a minute late. Most conversations are one
small message to a stranger, so none of this may cost a first contact a round trip.

## Options

Only the chosen design (`docs/mail.md`) was built. The others were ruled out on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Remember every message id at the destination | Grows without end, gives no order, and cannot say "never will". |
| A counter for each sender that lasts across boots | An old disk reuses numbers, so new mail gets a false receipt. |
| A handshake for each conversation | A round trip on nearly every message. |
| Order boots by the time of day | Routers boot in 1970. It is kept only as a hint for boots that know nothing of each other. |
| Write a message's era before it first leaves | A second sync and keeper round trip on every first contact. Instead, a message with no era names "all eras", and only one that waits over a second pays. |
| Keep "doubtful" ranges at the destination | Needless. A gap means "not taken in the history that I know", and the sender knows each message's era. |
| Close a replaced stream for ever | One wrong replacement would silence a sender until its next boot. Verdicts come only from explicit gaps, so "current" can be a plain compare-and-swap. |

## What the fault search found

Each run has 2 to 6 nodes and 150 random actions, over a pretend network. The counts are failing seeds at the time. Where
there were many, a few were traced and the rest went away with the fix.

| Bug | Seeds | Fix |
|---|---|---|
| Damage took the local indexes, so idempotency keys and outcomes were forgotten | up to 127 of 1,000 | Rebuild them from the facts. |
| Damage split a batch: an inbox entry outlived the record of its stream, or the reverse | about 9 of 2,000 | Throw those records away, and rebuild them from entries and keepers. |
| A message that never left was called `expired`; the disk was lost; the keepers' copy was sent | 2 of 2,000 | First tell a keeper that it must not leave. Without one it is `unconfirmed`. |
| The same, after a rollback and a blind boot with a clock that went back | about 1 of 20,000 | Expire locally only if the deadline is at most 10 s, which any blind boot outlasts. The price: mail to a misspelt name stays `unconfirmed`. Giving such messages up at every doubtful boot failed them early, in 4 of 300 seeds. |
| Late receipts stretched the timeout to 20 s, and mail missed the 30 s | 5 of 6,000 | Ignore overtaken receipts' timing, drop the estimate at once, and probe every 4 s. |
| An old disk brought back an entry that no keeper had, and that a later boot had taken again | 1 of 6,000 | Retract the disk's last entries. |
| The retraction itself lost mail, by taking a copy from before a wipe for a later boot's | about 18 of 10,000 | Record merged copies in the ledger, and never retract what was confirmed alone. |

A scripted test found one more. On a path with a round trip of 15 s, early timeouts shrank the window to 2, and 6 of
20 messages had not arrived after 23 to 28 s. A long path that is not congested now gets a piece every 100 ms.

Bugs put in on purpose, and failing seeds out of 1,000: not waiting for keepers, 331; no rebuild after damage, 8; any
stream may take over, 4; every era is owned, 3. The last two are low, so the search is weak on replays and blind boots.

## Wrong guesses

- "It never left, so it can expire here" looked free. It is the only outcome that no other node remembers.
- The search's first judge demanded more than any design can give, and was loosened as failures were traced. It now
  excuses duplicates, loss and order for a node or message whose only copy was on a lost disk. After a lost disk or a
  blind boot it lets a message expire early, and after a lost disk it lets the last event of its feed be stale. A review
  narrowed these; see below.

## Rollbacks that leave no trace

A node took mail with a minority of its friends, was rolled back, booted with the others, and took it again. The fix is
the fence in `docs/mail.md`. These were wrong on the way:

| First try | What went wrong | Now |
|---|---|---|
| Publish a boot's new era at once | With a full disk it was never written, and mail to it ended as `unknown`. | The old era stays published until the new one is kept. |
| A majority boot gives up era 1 | Ruled out on paper: a sender's crash would give `unknown` with no lost disk. | Hidden eras have a bit, and are synced before a copy leaves. |
| Ignore a late keeper's surplus once the other has vouched | It lost accepted mail (1 of 8,000 seeds): that keeper had been the only one, and had missed its roster. | Everything is merged, and runs hide doubles. |
| Mail to oneself needs no fence | It came twice after a wipe, since letter and record were lost together (1 of 1,500). | A boot in doubt does not vouch for it. |

Simulated storms of 1,000 nodes, six seeds, p99 in ms. No run had an `unknown` or a violation.

| | | | | | | |
|---|---|---|---|---|---|---|
| Before | 418.5 | 407.6 | 473.3 | 423.3 | 403.9 | 383.0 |
| With the fence | 421.7 | 411.5 | 466.2 | 423.0 | 405.3 | 391.5 |

In one hurricane, with an earlier form of the fence, p99 went from 599 to 621 ms, and the share on time from 0.9950 to 0.9953.

## Rollbacks past an earlier loss

The first idea was for each boot to record the last entry that it knew of. That cannot help a blind boot, which has not
seen the record, and it would drop entries that were never taken again. Runs are positive evidence, and the client's
cursor is the one witness that a blind boot has.

The same search found an older bug (1 of 12,000 seeds). A boot on an old disk with over 16 KiB of unconfirmed changes
dropped its change log, and showed entries that no keeper had.

## The judge, reviewed

| It excused | Now |
|---|---|
| Everything at a node that had ever lost a disk while alone | Only earlier mail from the senders that it had then vouched for |
| Order, changed outcomes and lone copies, after any lost disk | Only for mail offered before the loss |
| `unknown` if the sender had been blind | Never. The destination must have been blind, or have lost a disk and used a hidden era. |
| Early `expired` after any blind boot or lost disk | If the sender lost a disk, the destination lost one after the offer, or an `unknown` met a full disk |
| A stale last event after any lost disk | Only if the disk that wrote it was lost later. This exposed one failure; a result that must be told again is now written down. |

Half the seeds now add replays, lost receipts, and boots among other friends than before. The planted bugs were not
counted again with this mix.

## Faults on top of a lost disk

About 40,000 of the seeds from 500000 to 549999 gave seven failures at e6a0a6c. Each was traced through the node's writes.
Each fix has a test in `lostdisk_test.go` that fails without it.

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 501726 | `delivered`, never read | After damage, a rebuilt record reached the keeper before the entry that it rested on. Then the disk was lost. | The entry goes in the same batch, up to 512 KiB in all. |
| 508301 | The same | A blind boot confirmed an entry beyond a hole. A second damage dropped it as never shown. | An entry that a keeper's record names stays. |
| 602327, 610518 (at af4aa4c) | The same | A fetch counted as over before its last page was on disk. A cursor passed the hole, and the acknowledgement freed it. | A fetch lasts until that sync. |
| 526814 | `expired`, and read | The refusing boot had a lower id than the boot before it. | The running boot's refusals outrank what is merged. |
| 528142, 545370; 606495 (at af4aa4c) | `expired` and read, or read twice | A boot opened with no keeper, and was read after a friend had come but before it had confirmed. | The inbox waits for that friend. |
| 502107, 515563 | A stale last event | An old disk had an `unconfirmed` event that no client had read. | It is deleted when the result is merged. |

The first guess for 501726 and 508301, that the kill within a second of the boot was the common cause, was wrong.

Whole-node seed 2315 left a letter `unconfirmed` for 36 s. The first answer came 8 s after the ends were joined, and the
letter then waited behind an earlier boot's 29 KB on a lossy path of 17 links. Such letters are now probed aside.

## What was left at ad0160c

Of the fresh seeds 700000 to 739999, two failed: 715826 and 706614 said `expired` of a message that was read.
[held-entries.md](held-entries.md) has their causes and the design that removed them, and [repeats.md](repeats.md) that for
a repeated offer on a lost disk.
