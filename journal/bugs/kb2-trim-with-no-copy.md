# KB2: a letter went although a friend still held it

**Found by** the search, seed 40005538.

**Cause.** The trim that replaced it had no copy left, and a catch-up had voided the earlier ones.

**Fix.** What was replaced counts again if the trim is lost. See [F6](f6-copy-let-go-too-soon.md).

**Test.** `TestWhatATrimReplacedCountsAgainIfTheTrimIsLost`. Its seed is pinned in `internal/lab/search/trims_test.go`.
