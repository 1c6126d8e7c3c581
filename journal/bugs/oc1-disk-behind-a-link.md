# A disk behind a link was not missed (OC1)

**Found by** a tester of the operator's tools, on real processes, with `oc1_linked_data_disk_is_not_missed.py`. `data/` was a link to a mount point, and the node's folder was a mount of its own.
One boot without the disk made five accepted letters `unknown`.

**Cause.** A disk counted as present if `data/` was on another mount than the folder, which the empty mount point was too.

**Fix.** For a link, `data.point` notes where the mount and the device of its target begin. If either now begins higher up, the disk is absent. If either begins lower down, a disk has been mounted over the place that was last used.
Both are needed: systemd binds an empty point to itself, and a bind mount may be of the same device. A listed disk is absent while the target is no mount's root.

**Tests.** `TestADiskBehindALinkIsMissed`, `TestAListedDiskBehindALinkIsExpected`, `TestADiskThatIsMountedBehindALinkHidesNoMail`. None was run under systemd itself. **Cost.** One small file.
