# RD3: `unknown` becomes `delivered` when a disk comes back

**Found by** the core's tester, on real processes. (D7)

**How it showed.** A note to the node itself has one copy. The node runs without that disk, and says `unknown`. The disk comes back, and the note is `delivered`.

**Cause.** An id that was called `unknown` keeps that state only if no outcome of it turns up.

**Not fixed.** Two histories look the same once the disk is back: a client was told `delivered` before the disk went, or nobody had asked. The first client has been told a state that never changes, and so has the one that heard `unknown`.
Only one can be kept. `delivered` is true and `unknown` makes people send again, so the outcome is shown.

**Test.** `TestALetterStaysUnknownWhenItsOutcomeComesBack` is expected to fail.

Seed 110310298 of `--aim mail` is listed with it. A keyed letter's first try gets no answer, its disk is wiped, and its repeat is accepted. An older copy then brings back the first try, without the notes that may have followed.
The node cannot tell whether that try left, so the letter ends `unknown` at its deadline. No fix was tried.
