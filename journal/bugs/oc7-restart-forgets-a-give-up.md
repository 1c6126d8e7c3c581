# OC7: a restart forgot a give-up, and the node stayed closed

**Found by** an operator's tester, on real processes, with `oc7_restart_forgets_a_give_up.py`. A node waited for two friends. One was given up, the node restarted, and the other came back. It went on waiting for the first. (K8)

**Cause.** The give-up was only in memory.

**Fix.** The state has the names until the new term is written. A further loss of the disk ends them, as that is another catch-up.

**Test.** `TestAGiveUpOutlastsARestartAndEndsWithItsCatchUp` failed before.

**Cost.** A restart no longer takes back a give-up that was a mistake.
