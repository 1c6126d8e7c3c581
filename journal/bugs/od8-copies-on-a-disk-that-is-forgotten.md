# A friend confirmed copies on a disk that it then forgot (OD8)

**Found by** an operator's tester, on real processes, with `od8_copies_on_a_disk_that_the_node_forgets.py`. [LC5's fix](lc5-two-mounted-disks-wait-for-each-other.md) caused it. A node opened "with nothing lost" and an empty inbox, and a letter that it had read became `expired`.

**Cause.** Its friend stored copies on a mounted disk that was still provisional. That friend's next start, without the disk, was a plain restart on the other store, whose shelves answered as whole.

**Fix.** While a mount hides its last store, a keeper cannot write, as while its disk is absent. All that is left of LC5's fix is [its answer to a friend in the same state](od1-mount-hides-a-friends-copies.md).

**Test.** `TestANodeTakesNoCopiesOnADiskThatItHasYetToOpenOn`. The script now stops in its set-up, which needs those copies, as it did before LC5's fix.

**Cost.** Friends have no new copies at such a node until it has opened.
