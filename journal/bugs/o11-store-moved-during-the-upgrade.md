# Moving data/ during the upgrade made mail unknown

**Found by** the tester `t-operator`, with `upgrade_moved_to_a_larger_disk_makes_mail_unknown.py`. Five waiting letters ended `unknown`, with no byte lost.

**Cause.** A copied store catches up. A friend that has only parcels has never been refilled, which counted as a loss and began a new era.

**Fix.** Such a friend has lost nothing of the new log, and vouches for it if the node's own disk is not empty. The old eras then decide alone, so a conversion that
needed friends' copies writes down that none of those count.

**Tests.** `TestAStoreThatIsMovedDuringTheUpgradeMakesNothingUnknown`, which failed before. `TestFriendsCopiesAreConvertedIfTheStoreMayLackWhatTheyHave` holds the other side.

**Cost.** One more kind of record. A move while a friend is half refilled still begins a new era.
