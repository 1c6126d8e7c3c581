# "No person when you wrote" could be false (PG32)

**Found by** the tester of the page, in Chromium on real nodes. She had been there then.

**Cause.** The node knows only that she is not there now.

**Fix.** The reply adds that she may have left since.

**Test.** The reply's text is checked in `cmd/voltmesh/people_test.go`.
