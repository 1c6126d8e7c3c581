# F80: a new data disk keeps the service from starting

**Found by** a tester: `new_data_disk_keeps_the_service_from_starting`. The node ended at each start, and so relayed nothing.

**Cause.** The top of a new disk is root's, a start took that refusal for fatal, and the manual lacked a `chown`.

**Fix.** With a disk mounted at `data/`, the node relays, names the remedy and tries again. The manual has the step.

**Test.** `TestANodeRelaysWhileItMayNotUseItsNewDisk`. **Cost.** None.
