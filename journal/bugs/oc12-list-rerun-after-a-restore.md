# OC12: after a restore, an interrupted list that was run again arrived twice

**Found by** the tester `t-operator`, on real processes.

**Cause.** The run's key lay in the node's folder, which was lost.

**Fix.** The command refuses if the node has an alert with the same text and names from before its key file was made, and that is not over. It does not go on with it, since that run may have finished, and this one be meant as a new alert.

**Test.** `TestAnInterruptedListIsNotSentAgainAfterARestore`. **Cost.** Such a repeat needs `--key` until the first alert's deadline. It goes by the time of day.
