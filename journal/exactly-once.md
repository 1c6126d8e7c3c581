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
  blind boot it lets a message expire early, and after a lost disk it lets the last event of its feed be stale. Nobody
  but its author has checked these changes.

## Still open

- A rollback to a copy from before an earlier wipe or damage can bring back an entry that no keeper had. The retraction
  needs a whole copy from a keeper and a sound ledger, and misses it otherwise (about 1 seed in 10,000: mostly a
  duplicate, and once an entry that a cursor had passed). A full fix would have each boot record the last entry that it knew of.

The last search, `-seed 300000 -seeds 20000`, had one failure: seed 310091, a duplicate of that kind.
