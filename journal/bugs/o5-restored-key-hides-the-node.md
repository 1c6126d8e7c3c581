# A key that was put back hid the running node (O5)

**Found by** the tester `t-operator`, with `restored_key_hides_the_running_node.py`. `announce` and `friend remove` exited 0, and the node never heard of them.

**Cause.** The running node's only lock was on the inode of `node.key`.

**Fix.** On Linux it also holds a record lock on the folder itself.

**Test.** `TestAClaimOutlivesTheKeysFile`. **Cost.** One descriptor. macOS has only the key's lock, as before.
