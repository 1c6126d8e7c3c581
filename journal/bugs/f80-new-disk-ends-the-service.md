# F80: a new data disk keeps the service from starting

**Found by** a tester: `new_data_disk_keeps_the_service_from_starting`. The node ended at each start, and so relayed nothing.

**Cause.** The top of a new disk is root's, a start took that refusal for fatal, and the manual lacked a `chown`.

**Fix.** With a disk mounted at `data/`, the node relays, names the remedy and tries again. The manual has the step.

**Test.** `TestANodeRelaysWhileItMayNotUseItsNewDisk`. **Cost.** None.

**Left.** The script still fails, as its letter is not `delivered` within 35 s. The likely cause is F73: each end waits 22 s for an only friend that has no store.
