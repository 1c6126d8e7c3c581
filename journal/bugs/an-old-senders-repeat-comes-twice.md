# A 0.7 sender's repeat comes twice to a half-open node (open)

- **Found by** a tester of the fix of F139, with the sender on 0.7.
- **Cause:** the fix is at the sender, and a claim of 0.7 does not say whether its sender has forgotten keys.
- **Considered, not built:** refusing such claims would stop all mail from 0.7 to a half-open node. Holding only its keyed letters would stop the page's and the commands'. Dropping the second entry once the node is whole comes too late for a reader that has had it.
- **Test:** `upgrade_half_open_node_takes_an_old_senders_repeated_key_again`, expected to fail.
