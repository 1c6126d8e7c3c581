# The sweep called a relaying node with a dead disk off

**Found by** a tester, with `health_calls_a_relaying_node_with_a_dead_disk_off`.

**Cause.** A node without its store had no place in the directory, and dropped all that was for it.

**Fix.** After 20 s it lists itself and answers the sweep. To senders it looks like a node that is catching up.

**Test.** That script.

**Cost.** Such a node can serve as a landmark. It is still silent for its first 20 s.
