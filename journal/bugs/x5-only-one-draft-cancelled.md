# X5: With unwritable conversations, only the first draft's cancel left

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** The page always tried the first.

**Fix.** Cancels and the oldest message take turns.

**Test.** "each cancel leaves the page", which failed without the fix.
