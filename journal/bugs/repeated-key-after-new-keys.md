# A key counts as new after its sender's keys are replaced (F70; open)

**Found by** a tester, with `repeated_key_arrives_twice_after_new_keys`, which still fails.

**Cause.** A message's id is a hash under the node's secret key, and the destination knows a repeat only by that id. The new machine shares no secret with the old one.

**Considered, and not built.**

- A hash with no secret. A thief could then send other content under the id of a message that the owner will send later, which would be called `delivered`. Every id would also change at the upgrade.
- A second hash, of the name and the key alone, which the destination joins with the content that it got. That is safe from the thief. It needs a new field in requests and pouches, and a second table of ids within the bounds on memory.
