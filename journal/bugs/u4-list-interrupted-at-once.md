# U4: X1 remains for a list that is interrupted before the node answers

**How it showed.** A friend hangs, so `send --to-list` seems stuck and is interrupted. The alert goes out and ends, and 16 others follow. At the next storm the same command
prints `delivered` and exits 0, and nobody gets it. (L5, L6)

**Cause.** The run's file gets the alert's id only with the answer (cmd/voltmesh/alert.go, `started`). With no id the old key is used as before, and the node gives the new
alert the old letters. By reading, it is the same if the id cannot be saved, or if the file is of an earlier release.

**Fix.** The command works out the id from the key, so it can always ask. If the node has no such alert, the run's file says how old the run is, and past its deadline it is
over. Within the deadline it is the interrupted run, as L6 has it. A run whose alert the node refused leaves no key.

**Cost.** A run that was interrupted before the node took it, and is repeated after its deadline, exits 1 with nothing sent, and says to repeat it.

**Tests.** `TestAListThatWasInterruptedBeforeItsAnswerSwallowsNoLaterOne`, `TestARefusedListLeavesNoKey`. Found by the tester t-last.
