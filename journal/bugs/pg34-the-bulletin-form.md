# The bulletin form lost text, and an ended bulletin stayed (PG34)

**Found by** the tester of the page, in Chromium on real nodes. A long one was also refused only after the question.

**Cause.** The text was not kept, and ends were checked only after a call.

**Fix.** The text is kept (but not its key, under which a warning days later would send nothing), its length is checked first, and a timer ends bulletins.

**Test.** `warnings.test.js`.
