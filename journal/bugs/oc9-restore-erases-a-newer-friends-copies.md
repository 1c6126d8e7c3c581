# A restored node erased the copies of a friend that its backup lacked (OC9)

**Found by** the tester `t-operator`, on real processes, with `oc9_restore_erases_a_newer_friends_copies.py`. The hub's data disk was intact, the home's was lost, and five delivered letters were gone.

**Cause.** The keeper took every shelf that the settings lacked for that of a friend which had been removed.

**Fix.** At the first start after a restore, such shelves are noted in the log's state. Their owners are served as friends, through restarts, until their names are in the settings again or are revoked. A removal after that erases as ever.

**Test.** `TestARestoredNodeKeepsTheCopiesOfAFriendThatItsBackupLacks`.

**Cost.** Such a shelf keeps its share of the disk until its card is added and removed again. The state record has one more field.
