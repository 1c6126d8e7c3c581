# Restoring, logging and muting from the page

All figures are of real processes on loopback, on a machine that others kept busy.

## Friends after a restore

A restored node fetched its mail from friends that its backup lacked, and then dropped them.

| Option | Result |
|---|---|
| Keep the callers that the catch-up has linked | It costs nothing, but the sealed list of holders does not tell a friend from a former one, and has no addresses. Not built. |
| **A row for each friend, written when the settings change** | About 400 bytes for each friend, once. It waits for a link, and on a node with a slow one for 10 minutes after a start. Rows then go 30 s apart. |

Links with no stated rate seem quick at a start, though they may share a channel. Thirteen homes on one of 64 kbit/s each wrote twelve rows at once, which put about 300 kB more on it, as keepers changed in the jam. `street_on_one_channel_never_links` then failed 4 runs of 4, with a median of 7 to 28 s for a letter, where 0c78beb7 has 0.5. The simulator has no daemon, and showed no difference.
So a list of over four rows waits those 10 minutes on any link, and then goes a quarter at a time. The script holds 4 of 4, at 0.4 to 0.5 s. Going by the links' round trips was not built, since a busy processor looks the same.

A friend that the log has and the settings lack was either made after the backup, or deleted by hand before a lost disk. The log cannot tell which.
Its own sign of a restore ends with the catch-up, so a kill just then would lose the friends. So a restore leaves `restored.friends` in the folder until they are back. That is a marker file, but of a fact about the folder.

`setup.overheard` and `setup.watched` cannot go into the log either. They are written before the node has a store, and must refuse a backup while the log is closed.

Friends come back only once the node is whole, as an absent one may know of a removal. So one that can be reached only at its logged address must be added by card, or given up.

The setup's token may make a backup, since such a home has no other. A watcher who has once seen it without TLS could then ask with TLS, so such a token is refused for good.
The test of dormant tokens found that the first version would have given the key to a token whose revocation only an absent friend knew.

## The log of messages

| Option | Result |
|---|---|
| A named reader | It holds mail back, or misses what is freed first. Not built. |
| A row with each letter | It is on the path to the 202, and a batch with a local row can have no patches, so bodies would cross the friends' links again. Not built. |
| Lines held in memory, and written now and then | A kill loses them, and a timer adds a commit to each message of a quiet node. Not built. |
| **A line in the commit that frees a message or has its outcome** | Chosen. A sent line waits up to 2 s if that commit has bodies or is itself waiting. After a kill the outbox still has its outcome, with no date. |

| For each message, at each end | Before | After |
|---|---|---|
| One at a time (50, two runs): commits | 4.9 to 5.0 | 4.8 to 4.9 |
| Bytes written, with the copies kept for the other end | 6,500 to 6,700 | 7,200 to 7,400 |
| Bytes in the friend's copy | 213 | 277 |
| 100,000 in batches (one run): commits | 0.020 | 0.026 |
| Bytes written | 345 and 457 | 385 and 563 |
| Processor | 45 and 31 µs | 52 and 40 µs |

The guess that a local row costs friends nothing was wrong. They get no line, but a blanked batch needs a nonce of its own, and the rows that are merged need drops. Rows that take turns under 24 names would need no drops, and save about 19 of the 64 bytes. That is not built.

A line takes 15 bytes in bulk, and about 35 with a key and a new name. An export of 100,000 took 0.6 to 2.9 s by the API, 1.2 to 1.6 by the command and 0.6 from the page. One of 50 took 2, 7 to 22 and 65 ms. It sorts in memory, with a peak of 64 to 81 MiB, which is why the budget is a 32nd of the memory for mail.

A line has the place at which its message entered the log, so the conversations' own tombstones hide it. No erasure rewrites a row. The names and dates of erased lines stay on the disk until they are old, as those of outcomes do.

## Muting

A muted name's call for help does not ring either, since any sender can word one. The page says so before it mutes, and the tally still lists the name. Where two calls have no order, the name rings. Muting took 2 to 20 ms, and under 0.2 s from the page, with 50 messages or 100,000 behind it.
