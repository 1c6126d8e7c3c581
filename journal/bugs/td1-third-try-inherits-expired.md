# TD1: a third try takes the second's `expired`

**Found by** a tester of the fix to AD1, which caused it, on real processes. (D3, D7)

**How it showed.** An alert's disk is away. A second try with a longer list is cancelled, and a third has the first list again. When the disk is back, a name goes from `delivered` or `pending` to `expired`.

**Cause.** The first try took over the second's expired names, and then replaced the third, which has its id.

**Fix.** A try takes over nothing from one that a later try with its own id follows. That held only until a restart, as another tester found, since the merge forgets the third try.
So a name whose letter is younger than the second try takes over nothing either. That costs nothing.

**Left,** by reading. A name that still has no letter at such a restart expires unsent, as when a cancelled alert spoils a later one.

**Test.** `TestAThirdTryKeepsItsOutcomeWhenTheFirstTurnsUp` failed before.
