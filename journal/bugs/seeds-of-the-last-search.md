# Seeds that failed in the last search (open)

**Found by** 20,000 new seeds of `voltmesh-lab search`, and 5,000 with `--aim couriers`, at 3538765a. None lost mail. The four wrong answers were shrunk, but not traced, and no fix was tried. 1575b623 has all four.

| Seed | What it shrinks to | On 9ca07a8 |
|---|---|---|
| 1490408208, 1490409201 | A sender is cut off, and restarts with its clock weeks ahead. The age is 18 s too low. | Passes, by a judge that excused more. |
| 1490412099 | A destination's clock is set three times, with two power cuts. The age is 15 s too low. | The same. |
| 1490412857 | An image at the sender, and a lost disk and a give-up at the destination. A letter is marked `recovered`. [The wrong one of two was marked](../recovered-mail.md#marks-that-no-fault-explained). | Fails too. |

Six seeds with couriers settle a failed letter 56 to 251 s after all that it needs is in reach. All ten are in `TestSeedsThatAreKnownToFail`. The 65 other late seeds were not sorted.
