# What a simulated sync costs

## The problem

The simulator charged 5 ms for a commit, however many a disk had under way. The real store makes two syncs for a commit, and a cheap card takes about 20 ms for each, one at a time.
On emulated cards a message took 218 to 229 ms, which the simulator could not show.

## Options

| Option | Result |
|---|---|
| A longer fixed time for a commit | With 40 ms, the median of a storm of 1,000 went from 153 to 306 ms. But a store that saves a sync would gain nothing, and a node that writes many logs at once would pay for one. |
| Run the real store in the simulator | It has goroutines and files, so a seed would not repeat. Not tried. |
| **Charge for each sync, and queue them on each disk** | Chosen. `disk.Write.Syncs` gives the count, and a test of the store fails if that is not what the store does. |

A commit keeps the disk for all its syncs, where real ones would interleave. The one more sync that begins or frees a segment is left out. The default is unchanged, and stalls have dice of their own, so no pinned seed moved.

## Baseline

Simulated, one seed: `gen --out coast`, which is a storm of 1,000 nodes, and then `sim coast`. Each run takes about 90 core-seconds.

| Flags | Median, ms | p99, ms | Commits; syncs a message |
|---|---|---|---|
| None | 153 | 350 | 14.8; 29.7 |
| `--sync-ms 20` | 312 | 494 | 14.8; 29.5 |
| `--sync-ms 20 --stall-share 0.5` | 338 | 4,473 | 15.0; 29.9 |
| The same, between disks that never stall | 316 | 1,390 | |

So a friend's stalling card nearly triples the p99 of mail between sound ones.

## Resumes that wait for a friend

The slowest resume of a hurricane of 40,000 was 57 s. Its node had lost its disk, and a friend that it needed was cut off for all but the last second. The promises allow that, and it hid every resume that a design can shorten.
The report now gives the slowest both with and without such waits, and the verdict shows both whenever they differ.
