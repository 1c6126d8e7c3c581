# A removed person was told to run a command (PG28)

**Found by** the tester of the page, in Chromium on real nodes. She has no terminal there.

**Cause.** The locked page had one text.

**Fix.** A browser whose last user was a person shows only her advice.

**Test.** `truth.test.js`.
