# KB40 and six late seeds: where the time goes

All figures are from the simulator, on seeds that were shrunk. No change to mail was made for them.

**Large letters.** A body crosses a slow link up to three times, one after another: to the sender's friend, to the destination, and to its friend. With headers it is about a quarter longer.

| Seed | Case | Took | Bytes alone |
|---|---|---|---|
| 47100195 | 64 KiB across 10 kbit/s, after the destination has restarted | 79 s | 52 s for one crossing, with no headers |
| 430 | 111 KB between two nodes on 64 kbit/s. Further offers get 429. | 46 s | 35 s for the two crossings that go the same way |
| 227289 | 64 KiB over ten links of 64 kbit/s that lose 14% | 43 s | About 100 KB leave for each of two crossings, which is 25 s. It also takes 5 to 7 s to find the restarted node. |
| 219896 | 64 KiB between two nodes on 128 kbit/s, with no rate set | 41 s | 15 s for three crossings. A copy of the case took 38 s, and 20 s with the rate set. So the link's pace was the cause, and it has since been mended. |
| 234952 | 452 bytes, and the only way has 22 hops of 270 ms | 41 s | Not bytes: a round trip is 12 s, and a first letter needs a look-up and a question. |
| 2037451 | A deadline is told 5 s late, after the clock was set forward while the sender was off | | Not bytes. It was not traced further. |

**The late seeds** of the search from 73100000.

- 73100932, 73101121, 73101334, 73101863 and 73104067 are unread mail that fits at no friend. It has arrived, and is `delivered` only once it is acknowledged: see [kb4-delivered-with-no-copy.md](kb4-delivered-with-no-copy.md).
- In 73104505 a letter is arriving as the only friend's disk fails, and that friend is its sender. Later mail waits behind it, which is a known issue.

**Attempts.** The link's pace was mended for 219896, and a further change to it [was not kept](../wires-that-change.md#a-limit-that-was-raised-and-put-back). None was made for the rest, since no small one exists.
In 47100195 and 430 the bytes alone need over 30 s. The others need fewer crossings in a row, as by letting a body leave while it is still being copied, or a keeper that is the destination use its copy. Both change when a letter counts as having left.
