# QC2: a list that is run again after a restore can still arrive twice

**Found by** the tester `t3-page`, on real processes. It is the rest of [OC12](oc12-list-rerun-after-a-restore.md).

**Cause.** The command passes over an alert that is over, and knows a restore only by the time of the key's file.

**Not fixed, and not tried.** To refuse in those cases too would stop a daily bulletin for a week after each restore or `chown`. A run's key could be a note in the mail log instead.

**Test.** `TestAnInterruptedListIsNotSentAgainFromACopiedFolder` is expected to fail.
