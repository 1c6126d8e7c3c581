# OB1: a disk that was mounted late hid the only copy of accepted mail

**Found by** the tester `t3-operator`, on real processes. A node ran without its data disk, and accepted five letters while its friend was off. Once the disk was mounted, all ended `unknown`.

**Cause.** [The sign](u5-late-mount-reorders-mail.md) was kept only for a disk of its own, and was deleted when the node opened without that. Nothing spoke for the store under the mount point.

**Fix.** The rule holds for both places: a node that starts on the other one, and is in doubt, waits for the one on which it last ran. A sign that could not be written is tried again with the next answer.

**Test.** `TestMailThatALateMountHidesIsWaitedFor`. The script needs the node to open on the mounted disk, and now finds it closed.

**Cost.** The owner must unmount the disk for a moment, as the node cannot read under a mount. One who has copied that `data/` to a new disk in a blackout must delete the sign.
