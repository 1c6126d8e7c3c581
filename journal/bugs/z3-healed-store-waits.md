# A store that had healed waited for all friends at the upgrade (Z3)

**Found by** the tester `t-fix-store`, with `upgrade_closes_a_node_that_had_healed.py`. [F4's fix](f4-second-damage.md) caused it.

**Cause.** Format 2 noted only how many records were missing, which cannot tell an old gap from a new one of the same size. So every gap counted as new.

**A wrong guess** was that the two cannot be told apart. The log can: a catch-up writes down that the node is behind, and its term lists the batches that it kept.

**Fix.** The store trusts that count for the own log. The log catches up if a gap lies after its last such note, or has taken a batch that its term lists (`maillog/gaps.go`).

**Tests.** `TestALossThatAReleaseHadNotedIsNoNews`, `TestEachGapInTheLogIsCaughtUpOnOnce`.
