# Known rows about keys and joining

Each was checked against the code and its tests.

| Row | State | Evidence |
|---|---|---|
| KA13, an acceptance that is withdrawn late | Fixed. Two homes that cannot dial each other are [told so](joining-as-a-user.md), which breaks no promise. | `TestAnAcceptanceThatIsWithdrawnLateLeavesNoFriendOnOneList` |
| KA20, an old folder's tokens | [Fixed](an-old-folder-undid-revocations.md). | `ka20_revoked_token_works_again` |
| KJ2, a refused erasure | [Fixed](erasures-destroyed-first.md). | `kj2_refused_erasure_takes_the_copies` |
| KJ6, a card that comes and goes at a stopped node | Fixed for the commands. Two edits by hand leave the same bytes as none. The page's backup is made before the node has friends, so it lacks them like any older backup. | `TestARemovalThatIsOnlyCountedOrOnlySeenTakesBackTheYes` |
| KL28, a missed revocation | A limit. The node sees the same whether or not a notice was issued while it was off, and must serve its only reachable friend if none was. | `TestLimitStolenKeyWorksOnlyUntilAnotherFriendIsInReach` |
| KA68, a handshake that was cut off | Fixed. A handshake no longer counts as an unfinished header. | `TestAHandshakeIsNoUnfinishedHeader` |
| KA74, a browser test that failed once | Stale. 9ca07a8 made it wait for its list. | `TestFingersInABrowser` |
