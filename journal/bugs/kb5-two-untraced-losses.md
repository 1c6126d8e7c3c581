# KB5: two seeds lost something

**Found by** the search, seeds 50079876 and 50088660.

**Cause.** They were not traced one by one. Both hold with the rules of [F6](f6-copy-let-go-too-soon.md), and failed before.

**Fix.** See [F6](f6-copy-let-go-too-soon.md).

**Test.** Both are pinned in `internal/lab/search/trims_test.go`.
