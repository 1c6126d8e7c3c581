# A dose was turned round (PG14)

**Found by** the tester of the page, in Chromium on real nodes. Under an Arabic line, "5 ml syrup x 3" showed as "ml syrup x 3 5".

**Cause.** The first line set the direction of all.

**Fix.** Each line has its own.

**Test.** `questions.test.js`.
