# OC5: a node that filled a small Btrfs disk could never acknowledge again

**Found by** the tester `t-operator`, on real processes, at 32 MiB and under a Btrfs quota.

**Cause.** Btrfs showed over 2 MB as free when it refused every write, so ordinary mail used up the room. And the reserve was lent by truncating, which a full Btrfs disk refuses too.

**Fix.** A reserve that cannot grow back counts as a quota, whatever the error. A file of it that cannot be cut is removed. The first change alone did not help.

**Test.** `TestAReserveThatCannotBeCutIsRemoved`.
