# KB1: a letter with two copies had no state after one lost disk

**Found by** the search, seed 40085205.

**Cause.** Its outcome fitted at no friend, and the friend dropped the letter all the same.

**Fix.** A letter gives way only to an outcome that is as well copied. See [F6](f6-copy-let-go-too-soon.md).

**Test.** `TestALetterThatHadACopyKeepsItsOutcomeAtAFullFriend`. Its seed is pinned in `internal/lab/search/trims_test.go`.
