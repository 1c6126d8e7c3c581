# OD6: a restored node gives up a living friend that its backup calls revoked

**Found by** the operator's tester, on real processes, in 4 of 6 runs. (U3, A8)

**How it showed.** A friend is revoked, the node makes a backup, and the friend gets new keys. The node is ruined and restored. It opens without five delivered letters, whose only copies are at that friend.

**Cause.** A catch-up gives up a revoked friend by itself, and went by the backup's notices. The newer notice came a moment later, and nothing took the give-up back.

**Fix.** Such a give-up is taken back if the name gets new keys before the catch-up has chosen. It waits for a friend's notices before it chooses: see [LD3](ld3-catch-up-outruns-notices.md).

**Left.** A revoked friend is not dialled. If it is the only one and the node has a new address, nobody brings the newer notice, and the node stays closed. Nothing is lost.
Dialling it would mean speaking to the address of a stolen machine. `TestANodeThatIsRestoredElsewhereFindsItsOnlyFriendThatWasRevoked` is expected to fail.

**Cost.** That of LD3.

**Test.** `TestARestoredNodeAsksAFriendThatItsBackupCallsRevoked` failed before.
