# A role took a running node's name and mail (F157)

**Found by** a tester (`role_takes_a_running_nodes_name_and_mail`). After a restored authority made the role, the node's mail went to the member as `delivered`, and the node panicked when it wrote to itself.

**Cause.** The outbox took any name with a role's notice for a role. A letter to the node itself was then both settled at once and given to a hunt.

**Fix.** A name is no role to a node that knows keys for it: its own, a friend's or a correspondent's. A letter is accepted as one to that node, pins its keys, and waits while the role has members. The status warns `name_conflict`.
Ending the role sends it to the node, and revoking the node sends it to the role. A role that lists itself or another role passes over that name.

**Tests.** `TestMailWaitsWhileARoleHasANodesName`, `TestARolePassesMembersThatAreRoles`.

**Cost.** None for other mail.

**Left.** A sender that has never been in touch with the node does not meet the conflict, and writes to the role. `TestAStrangersMailWaitsWhileARoleHasANodesName` is expected to fail.
Two fixes were only reasoned. To wait for a look-up of the role's name would delay letters to every sound role, most of all in a split network. To spread the conflict needs a new kind of notice, which 0.7 would not pass on.
