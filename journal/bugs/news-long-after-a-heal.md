# Landmarks still spread news half a minute after a heal

**Seen.** `TestAHurricaneOnStarvedProcessorsBreaksNoPromiseAndEndsCalm` failed after a change to links. Its processors were 49% busy before the faults, and 61% half a minute after them.
With ten dice it failed once before that change too, so the change was no cause. All figures are from the simulator.

**Cause.** Counting packets by kind showed that the failing run was still spreading the directory's news: 539 hops in those 5 s, and 36 in a run that passed.
A landmark changed a member's line only when two calls of the roll agreed. That is meant to keep a short absence off the pages, but it also held for a return.
So members were listed again 10 to 20 s after a heal, and each such line then needed about 5 s for each tie.

**Fix.** A member is listed again at the first call that finds its field.

| Ten dice | Failures | Load after, less that before: mean | Worst |
|---|---|---|---|
| Before the change to links | 1 | 0.04 | 0.12 |
| After it | 1 | 0.03 | 0.12 |
| With the fix | 0 | -0.01 | 0.05 |

**Cost.** A member that keeps coming and going can cause two lines in three calls, where it took four.

**Left.** A landmark that restarts tells its new term to every node whose field it holds, three times. The largest wave took 1,200 hops in 5 s.
