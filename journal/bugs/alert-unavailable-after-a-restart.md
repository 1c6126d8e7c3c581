# An alert's outcome came 6 s late after a restart

**Found by** the fault search: seed 77201398 of `--aim alerts`.

**Cause.** The alert has the node's own name, and its only friend's disk has failed. After a restart the alert answers 503, "no friend has yet confirmed its latest mail", for 17 s. A friend counts as unable to write only after 15 s. So it is [the same bug](kb41-state-after-a-restart.md) as for one message.

**Not fixed.** An outcome that is not confirmed must not be shown, and neither must `pending` in its place.

**Test.** That seed in `TestSeedsThatAreKnownToFail` is expected to fail.
