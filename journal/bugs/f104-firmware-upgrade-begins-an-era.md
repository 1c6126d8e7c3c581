# F104: a firmware upgrade makes carried mail unknown

**Found by** a tester: `firmware_upgrade_makes_carried_mail_unknown`.

**Cause.** The init script marks a folder that was put back as restored, and a restore always began a new era.

**Fix.** A store on its own disk counts as whole if it is the very files that the node wrote, and nothing else is against it. The node still asks every friend, but has no doubt for the backup's sake.

**Left.** A `data/` on the flash is copied by the upgrade, and cannot be told from an old backup.

**Test.** `TestAStoreOnItsOwnDiskOutlivesItsFolder`.
