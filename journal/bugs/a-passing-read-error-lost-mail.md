# A read error of three seconds lost accepted mail

**Found by** a tester, with `passing_disk_error_loses_accepted_mail`: 50 letters became `unknown`, though no byte was harmed. 9ca07a8 has it too.

**Cause.** The store took any EIO for a dead sector. A failed write reopened it within the fault, and that survey was made final once the disk worked.
In a friend's log, one failed read made the keeper admit a loss.

**Fix.** Only an opening can take EIO for damage, so a failed read of any log breaks the store. The opening fails, and the node relays and tries again, if:

- one of those files can be read within 15 s;
- nothing at all could be read;
- or its first write gets EIO too.

On a disk that is read-only or full, the files are tried once more before the survey is made final.

**Tests.** `TestAReadErrorThatPassesCostsNoRecord`, `TestAReadErrorInAFriendsLogIsLeftToTheNextOpening`. The script holds in its three cases.

**Cost.** A new dead sector closes the node's mail for 15 s, even one in a friend's log, and a stop waits for that. A disk with both such a sector and failing writes serves no copies until `data/` is copied to another.

**What it leaves.** A sector that fails for over 15 s, while others are read and written, looks like a dead one. Waiting for good would let one such sector stop the node, which the promises rule out.
[Such a file is now kept, and read again](a-long-read-error-lost-mail.md).
