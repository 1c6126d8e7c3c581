# Controls could not work, and their error hid warnings (PG25)

**Found by** the tester of the page, in Chromium on real nodes. A route was asked for on the Wi-Fi, or to a person.

**Cause.** The page did not know its token's rights, and errors took the place of the status.

**Fix.** It learns the rights, and hides what they refuse. A person's route is her node's. Errors have their own line.

**Test.** `truth.test.js`.
