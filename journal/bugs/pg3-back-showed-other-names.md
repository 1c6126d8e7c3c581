# Back showed the last person's names (PG3)

**Found by** the tester of the page, in Chromium on real nodes. Her read bulletins were folded for the next person too.

**Cause.** Addresses and marks belonged to the browser, and to no person.

**Fix.** Each step of the history bears its user, and another's is wiped. Marks go when the person changes.

**Test.** `sharing.test.js`.
