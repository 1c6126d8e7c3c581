# PC3: what was sent from the page keeps a node closed after a lost disk

**Found by** the tester `t2-page`, on real processes. It is a cost of [KB10's fix](kb10-conversations-have-no-copy.md).

**Cause.** A catch-up fetches the whole log before it opens, notes too: 600 kB take over a minute at 64 kbit/s.

**Not fixed, and not tried.** The fix stays, as the loss was worse.

**Test.** `TestNotesHoldUpNoCatchUp` is expected to fail.
