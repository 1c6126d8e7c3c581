# Three surprises in a run of the whole model

**Found by** `voltmesh-lab model` at 1575b62, which took 47 minutes on four cores. CI runs only a slice. The other 151 `ok/` systems held.

- **`ok/couriers-three-trays`** said that a letter was passed early. Letter 3 had passed letter 2 while its tray was full, which the rules allow. The tray was then emptied, and the judge blamed letter 4 for passing it again.
  A letter is now judged when it is first passed. The run holds in 434,176 states, and `TestEachRuleIsNeeded` still finds all its counterexamples.
- **`without/two-verdicts-at-sender` and `without/remember-last`** found no counterexample any more. Both used to end in a join that dropped a delivered letter, and since aaf0ded3 a join keeps it.
  The rules are still needed, but only a reader can now see the harm, and these two systems had none. With one, each has a counterexample again: a node on an image takes letter 1 without letter 0, and shows it, while the sender calls letter 0 `delivered`. The reader gets that one only after the join, out of order.
  No promise or rule was changed. Both runs are now in the slice that `go test` plays.
