# The judge faulted an `unknown` that had to stand

- **Found by** the fault search, seed 73103922: "unknown, but no history of it was lost".
- **How it showed.** A letter is accepted with `copies: 1`, and damage takes its only record. Its client asks for it, which the API answers with `unknown`. An old disk then brings the record back, and the letter stays `unknown`.
- **Cause.** The node is right: that letter's history was lost, and `unknown` never changes. The simulator's client records the first answer as "forgotten", which the judge allowed for, since the disks showed the erasure. It then took the second for news.
- **Fix.** The judge allows `unknown` for a letter that it has itself seen erased, and that its client was told so of. The node is unchanged.
- **Test.** Two cases in `TestKindsOfClient`. The second holds that the same history fails if nobody had asked.
