# Signing out dropped another person's unsent message (PG4)

**Found by** the tester of the page, in Chromium on real nodes. It left no trace.

**Cause.** Signing out cleared all storage.

**Fix.** It leaves other people's drafts, which go when those come back.

**Test.** `sharing.test.js`.
