# F7: a lost disk takes a cancel, or the memory of a key

**Found by** the tester `record`. These are KB20 and KB18 on real processes.

**Cause.** Both were confirmed while no friend was answering, so nothing is left of them.

**Open.** The two histories of each, and six designs that do not help, are under [what was confirmed alone](kb20-kb18-confirmed-alone.md).

**Test.** `TestACancelWithNoFriendUpOutlivesALostDisk` and `TestAKeyThatIsRepeatedAfterItsOnlyCopyWasLostSendsNothing` are expected to fail.
