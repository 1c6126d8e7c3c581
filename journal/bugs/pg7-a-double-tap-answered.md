# A double tap answered a roll call (PG7)

**Found by** the tester of the page, in Chromium on real nodes. The page moved under the second tap.

**Cause.** The guard covered only links.

**Fix.** `taps.js` drops a tap on a button that moves with the mail, if it repeats the last tap or began elsewhere.

**Test.** `questions.test.js`.
