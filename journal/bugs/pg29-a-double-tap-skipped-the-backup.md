# A double tap on Join skipped the backup (PG29)

**Found by** the tester of the page, in Chromium on real nodes. The page also advised a backup that it cannot make.

**Cause.** "Go on" took the place of "Join" at once.

**Fix.** The button rests for a second. The advice names the command.

**Test.** `joining.test.js`.
