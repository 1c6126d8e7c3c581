# The README's test command failed on two cores

**Found by** running it on two cores from a fresh clone. `cmd/voltmesh` ran into Go's default limit of 10 minutes for a package, with no test stuck.

**Cause.** Its tests wait on real processes, two at a time on such a machine, and each fix has added one. CI has 32 cores, and never showed it.

**Fix.** The command gives `-timeout 1h`, and the README the true time. No test's own limit has changed.

**Turned down.** More tests at once would starve the nodes that they time. Leaving the long ones to CI would test less than the command says.
