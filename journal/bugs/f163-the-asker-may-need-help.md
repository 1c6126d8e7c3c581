# A roll call said that its own asker may need help (F163)

**Found by** two testers, with a list that had the office's own name.

**Cause.** The letter of any alert to the node itself counted as a word from it.

**Fix.** The tally skips those. What else the node writes to itself still counts.

**Test.** `TestAnAskerOnItsOwnListHasNotWrittenByAsking`.
