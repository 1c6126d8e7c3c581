# Two choices were taken as one (PG11)

**Found by** the tester of the page, in Chromium on real nodes. `Safe / Need help` became one choice.

**Cause.** Only a plain comma parted them.

**Fix.** Other commas part them too, and slashes, semicolons or bars do where there is no comma.

**Test.** `questions.test.js`.
