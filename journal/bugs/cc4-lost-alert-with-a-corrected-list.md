# CC4: a lost alert that was repeated with a corrected list called a home expired that had it

**Found by** the tester `t-clients`, on real processes. So it was after a restart between the question and the repeat.

**Cause.** The node knew a repeat of a lost alert only by an id in its memory.

**Fix and test.** Those of [LB3](lb3-restarted-alert-says-expired.md). The tester's script holds with it.
