# F113: after one cut, a node with a working way got no mail

- **Found by** a tester: `cut_hides_a_node_behind_a_rated_link`, `relay_with_a_dead_disk_hides_a_node`, and a lead from the simulator. Mail stopped for up to 26 minutes.
- **Causes.** An anchor's word that it had lost a field went once, by the way that had died. A relay with no store said nothing of fields. An anchor that never confirmed kept the others from hearing hello, so they struck the node off after 45 minutes.
- **Fix.** An anchor hails missing members down its own field, at five of its next 16 calls of the roll. A relay's part in the directory is a `Wayside`, which a bare node has too. Each anchor's yes runs out by itself.
- **Tests.** `TestANodeIsFoundWhenACutLeavesAWayThatIsLongerOnlyTowardItsAnchors` (2 of its 12 seeds fail without hails), `TestARelayWithNoStoreSaysThatAFieldEndsBeforeIt`, `TestAnAnchorHearsHelloInTimeThoughAnotherNeverConfirms`.
- **Cost.** A node that goes away causes up to five short packets from each anchor on each link of its district. Relays of 9ca07a8 pass on no hail.
- **Not built.** Hellos every few seconds would load every idle network. A hello after the loss of a node's own link misses cuts further off.
