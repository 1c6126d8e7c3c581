# X1: A list that was run again long after an interruption printed `delivered`, and nobody got it

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** The node had forgotten the alert, and gave a new one with that key the old letters.

**Fix.** The run's file also has the alert's id. If the node has forgotten that, the command says that the run is over.

**Test.** `TestAnInterruptedListThatTheNodeHasForgotten…`, which failed without the fix.
