# A long roll call lost its tally (PG13)

**Found by** the tester of the page, in Chromium on real nodes. Another roll call followed it.

**Cause.** Of long lists, only the newest was fetched.

**Fix.** Every roll call is fetched. Calls for help come first, in the order of the choices.

**Test.** `truth.test.js`.
