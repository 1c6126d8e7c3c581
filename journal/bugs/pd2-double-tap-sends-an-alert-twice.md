# PD2: a double tap sends an alert twice

**Found by** a tester of the fix to [CD5](cd5-page-reuses-an-old-alerts-key.md), which caused it, in Chromium. (I7)

**Cause.** The node does not list an alert until it is confirmed. The page then took every older alert that it had missed for one that had followed the first press, and made a new key.

**Fix.** If the node lists no alert with that text, the key is kept, unless the list is so full that the first try may be forgotten.

**Cost.** None. A page that has missed 16 alerts can still send one twice, which harms less than not sending it.

**Test.** "a second press keeps its key while the node does not list the first", in the browser's mishaps, failed before.
