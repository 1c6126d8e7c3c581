# Asking again made a second tally (PG10)

**Found by** the tester of the page, in Chromium on real nodes. The new card said "Need help: 0".

**Cause.** The page drew a card for each alert.

**Fix.** A roll call has one card, whose Stop covers its repeats.

**Test.** `questions.test.js`.
