# A replacement stayed behind the stolen node

- **Found by** a tester. It was announced at a node whose only friend was the stolen one. `announce` exited 0, and the thief went on getting mail.
- **Cause:** only a revocation was checked for a link that is left.
- **Fix:** `announce` fails if a notice takes the node's last link, and that friend has just answered a probe. Without the probe it also failed for a friend that was ruined a moment before. It does not fail for a replacement at a node that had none, since that is how a restored node learns of its only friend's new keys.
- **Test:** `replacement_does_not_leave_the_node_where_it_is_announced`.
