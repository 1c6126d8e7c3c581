# A backlog for a full person kept her neighbours' mail out

- **Found by** a tester (a model): `backlog_for_a_full_person_shuts_out_her_neighbours`.
- **Cause.** Letters that were aside still counted in the limits of her node's name, and never drained.
- **Fix.** They count only in the node's limits, as mail for another name does. The name has its usual part of what they leave.
- **Test.** `TestABacklogForAFullPersonKeepsOutNoNeighboursMail`.
- **Cost.** Several full people at one name can take as much of an outbox as several names that are off.
