# KB3: friends dropped a letter before its replacement had as many copies

**Found by** the search, seed 40043712 among others.

**Cause.** A friend was told to drop a record once the trim was safe, with however few copies.

**Fix.** It drops one only once it has the trim, or two others do. See [F6](f6-copy-let-go-too-soon.md).

**Test.** `TestNoCopyIsLetGoBeforeWhatReplacesItHasAsMany`. Its seed is pinned in `internal/lab/search/trims_test.go`.
