# A bulletin that was already in force never rang (PG24)

**Found by** the tester of the page, in Chromium on real nodes. Nor did a call for help.

**Cause.** Its ring came before the browser allowed a sound.

**Fix.** A ring is owed until the first touch. Bulletins mark the title, and a call for help rings.

**Test.** `warnings.test.js`. `questions.test.js`.
