# `announce` as root made a data folder that the node could not use

- **Found by** a tester: `root_announce_keeps_a_restored_node_closed`. 9ca07a8 has it too.
- **How it showed.** After a restore and an `announce` by root, the node's user could not open its store.
- **Cause.** The command gave files to the folder's owner, but not the `data/` that it made for them.
- **Fix.** It gives that too. The first fix also gave away a `data/` that was already there, which a reading found. **Test.** The script. **Cost.** None.
