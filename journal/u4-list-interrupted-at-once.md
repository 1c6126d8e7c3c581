# U4: X1 remains for a list that is interrupted before the node answers

**How it showed.** A friend hangs, so `send --to-list` seems stuck and is interrupted. The alert goes out and ends, and 16 others follow. At the next storm the same command
prints `delivered` and exits 0, and nobody gets it. (L5, L6)

**Cause.** The run's file gets the alert's id only with the answer (cmd/voltmesh/alert.go, `started`). With no id the old key is used as before, and the node gives the new
alert the old letters. By reading, it is the same if the id cannot be saved, or if the file is of an earlier release.

**Test.** `TestAListThatWasInterruptedBeforeItsAnswerSwallowsNoLaterOne`. The bug is open.
