# F66, KL23: an upgrade from e73af8b opens without its disk

**Found by** a tester: `upgrade_kl23_without_its_disk_fails_waiting_mail`. Five accepted letters ended as `expired`.

**Cause.** An empty `data/` counted as a mount point only beside `data.mark`, which e73af8b never wrote.

**Fix.** A folder with no mark, no `never-run` and no `restored` is of that release, so its empty `data/` counts too.

**Left.** A mount point that has old files, and an old store that gives read errors for 30 s.

**Test.** `TestADiskThatTheSystemListsIsExpected`. **Cost.** An owner who has emptied `data/` just then must delete `data.mounted`.
