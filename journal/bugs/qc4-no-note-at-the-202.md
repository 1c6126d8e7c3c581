# QC4: a page's message had no note yet at its 202

**Found by** the tester `t3-page`, on real processes.

**Cause.** The one step before the answer went to the oldest lines that lacked one.

**Fix.** The message's own line is always in that step.

**Test.** `TestAMessageHasItsNoteWhenItIsAnswered`.
