# Three surprises in a run of the whole model

**Found by** `voltmesh-lab model` at 1575b62, which took 47 minutes on four cores. CI runs only a slice. The other 151 `ok/` systems held.

- **`ok/couriers-three-trays`** said that a letter was passed early. Letter 3 had passed letter 2 while its tray was full, which the rules allow. The tray was then emptied, and the judge blamed letter 4 for passing it again.
  A letter is now judged when it is first passed. The run holds in 434,176 states, and `TestEachRuleIsNeeded` still finds all its counterexamples.
- **`without/two-verdicts-at-sender` and `without/remember-last`** find no counterexample any more. That breaks no promise, but nothing shows that these rules are needed. The cause was not traced. A guess is aaf0ded3, since which a join keeps passed letters.
