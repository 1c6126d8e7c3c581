# A town with no landmark

All figures are from the simulator, one run each, on `shapes.py thin` at 4,000 nodes. Both seeds were used to find the changes, and no fresh one was run.

## The problem

We suspected adverts, and the rerouting of a bridge's queue at each price step. A log of each bridge's queue, by kind, showed two other causes.

- **Hellos, on seed 1.** A town of 118 nodes had drawn no landmark, so all its anchors lay across its bridges. When its fibre was cut, its nodes chose
  new anchors behind a radio of 64 kbit/s. Each hello carried a record of about 150 bytes, and did so again for each step by which a field widened.
  About 500 packets stood in the bridge's lane for signals. Every letter that took over 30 s to be confirmed was from or to that town.
- **Books that never filled, on seed 2.** Two halves of the coast copied over one tie, with a round trip of about 0.7 s. Its window stayed under three
  fetches while the bridge between the halves was nearly idle, since any answer 120 ms slower than the quickest counted as a queue. No book had over 2,741 of the
  4,000 records at time 0. Look-ups were then passed across that bridge, and took over a quarter of it.

## The changes

1. A hello names its record by the stamp, and the anchor takes the record from its own book. An anchor that lacks it says so, and gets it at once.
2. An answer to a fetch has met a queue only if it is also half as slow again as the quickest.

Each cell is late letters, p99 in ms, and control bytes a link and second.

| Build | Seed 1 | Seed 2 |
|---|---|---|
| Before | 84; 1,146; 382 | 2; 2,601; 525 |
| The first change | 7; 1,035; 379 | 0; 2,015; 489 |
| Both, and a relay holds only one of several landmarks' equal answers | 13; 1,052; 382 | 0; 1,112; 422 |
| Neither, with the longer back-off of [overload.md](../overload.md) | 41; 1,056; 382 | not run |
| **Both, with that back-off** | **0**; 1,008; 376 | **0**; 1,215; 435 |

The last two rows also have the throng's lane, as do the second and third on seed 2. Merging equal answers showed no gain on seed 1, and was not committed.
At 2,000 nodes the two changes left the p99 of `storm` at 297 ms, and took that of `hurricane` from 305 to 304.

## What is left

The margin is small: the slowest letter of seed 1 takes 27 s. About 11 s after the cut, the town elects a landmark. Its book is empty and fills
over the same radio, so the town's look-ups still cross that, and their answers queue. Nothing makes sure that a town behind a thin cut has a landmark beforehand.
