# An unasked letter's age left out its way

- **Seen** on real processes with `ask_first = false`: after one cut of 1.6 s, an age was 2 s too low.
- **Cause.** A way is timed on the destination's clock, which a sender reads in an answer. A first letter that skips its question has had none.
- **Test.** `TestAnAgeCountsOneWaitAtAnyMoment` pauses the ends or a relay for 3 s, at twenty moments. 22 of its 100 cases with the setting failed. None of the 100 with the default did, whose letters use riders and drafts.

A destination that has told the sender nothing cannot tell a letter that waited from one that left later. That takes a question, or a clock that both share.

| Simulated storm of 600 nodes, seeds 61041 and 61042 | p50 | p99 | One wait is left out |
|---|---|---|---|
| The default | 149; 149 | 348; 336 | never |
| The setting, as it was | 98; 100 | 220; 222 | always, for a first letter |
| Bind the letter at once, but let it leave only with a fresh reading | 119; 119 | 321; 305 | never, by design |
| **Give the time of day, and ask again if it is over 500 ms off** | 98; 100 | 214; 222 | if the sender's clock is ahead by that wait, to within 500 ms |

The third is the only one that adds nothing to the limit "Unmeasured time". But every first letter then crosses three times, which is what the setting is there to avoid. So the last was built.
A wrong clock by itself only costs the gain. The simulator's clocks agree; a town's may not, and that was not measured.

**A trap.** With a wrong clock, a letter of 20 kB took 2.1 s and not 0.2. Its first pieces were turned away and the rest were held, so nothing was sent again until a sweep. A letter of over two pieces now asks, unless the clock has been read.
