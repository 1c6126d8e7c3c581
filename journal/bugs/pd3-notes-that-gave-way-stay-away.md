# PD3: a passing lack of room costs sent messages their copies for good

**Found by** a tester of the fix to QC6, which caused it, on real processes. (P10)

**How it showed.** 100 messages were sent from the page while a friend was short of room. The room came back, and the disk was lost. 87 of 201 returned, where all had before that fix.

**Cause.** A line before the oldest that has a note gets none, or it would push out a newer one. The book cannot see how much room the notes have.

**Not fixed, and not tried.** The fix to QC6 stays: without it a node that is always short of room loses its newest messages, and not its oldest.

**Test.** `TestNotesThatGaveWayAreWrittenAgainOnceThereIsRoom` is expected to fail.
