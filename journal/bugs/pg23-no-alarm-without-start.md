# Urgent mail did not ring without Start (PG23)

**Found by** the tester of the page, in Chromium on real nodes. There was no sound, bar or title.

**Cause.** The alarm knew only the conversations.

**Fix.** Without them it looks in the inbox, in every section.

**Test.** `questions.test.js`.
