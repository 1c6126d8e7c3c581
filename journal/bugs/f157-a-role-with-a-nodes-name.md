# A role took a running node's name and mail (F157)

**Found by** a tester (`role_takes_a_running_nodes_name_and_mail`). After a restored authority made the role, the node's mail went to the member as `delivered`, and the node panicked when it wrote to itself.

**Cause.** The outbox took any name with a role's notice for a role. A letter to the node itself was then both settled at once and given to a hunt.

**Fix.** A name is no role to a node that knows keys for it: its own, a friend's or a correspondent's. A letter is accepted as one to that node, pins its keys, and waits while the role has members. The status warns `name_conflict`.
Ending the role sends it to the node, and revoking the node sends it to the role. A role that lists itself or another role passes over that name.

**Tests.** `TestMailWaitsWhileARoleHasANodesName`, `TestARolePassesMembersThatAreRoles`.

**Cost.** None for other mail.

## A stranger's letter

A sender that had never been in touch with the node did not meet the conflict, and wrote to the role.

**Fix.** The node and each of its friends pass its certificate on, as the role's namesake. A node that has one treats the name as above, and keeps it in its cache.
To wait for a look-up of the role's name was the other way. It would delay letters to every sound role, and miss a node that is off.

**Tests.** `TestAStrangersMailWaitsWhileARoleHasANodesName`, with the node off, the sender off and a blackout, and `namesakes_test.go` in gossip.

**Cost.** No byte in a sound network. While a role has a namesake, one certificate each way in every session, also after the role has ended.

**Left.** A letter that leaves before the proof has come goes to the role, as under the limit "A name that was given twice". Version 0.7 passes no proof on.

A tester showed two more holes on real processes, which the manual now names. Neither is fixed.
After a revocation, held mail that asked for couriers fails early, as `adopt` takes no such letter into a role.
And a sender behind a relay on 0.7 has no proof, so once the role has ended it refuses offers to the node. A look-up of an ended role's name would mend that.
