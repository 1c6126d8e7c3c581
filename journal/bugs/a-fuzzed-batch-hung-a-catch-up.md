# A fuzzed batch hung a catch-up

**Found by** `FuzzDisk`. No real disk was seen to do it.

**Cause.** A made-up batch gave a run whose last place had wrapped round to the highest number. `Set.Gaps` stepped past that, wrapped too, and began again.

**Fix.** It stops at a gap that reaches the run's end.

**Test.** That input is in the fuzzer's corpus.

The outbox's `FuzzRecord` crashed in the same pass, as its own log had no disk. It now has a whole one.
