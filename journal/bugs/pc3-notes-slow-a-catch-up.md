# PC3: what was sent from the page keeps a node closed after a lost disk

**Found by** the tester `t2-page`, on real processes. It is a cost of [KB10's fix](kb10-conversations-have-no-copy.md).

**Cause.** A catch-up fetches the whole log before it opens, notes too: 600 kB take over a minute at 64 kbit/s.

**Not fixed.** The fix stays, as the loss was worse.

| Option | Verdict |
|---|---|
| Open first, and fetch the notes afterwards | The cure. But a catch-up takes a batch that it lacks for a hole, so notes would need a log of their own at each keeper. That is a redesign. |
| Keep only what crosses in a few seconds | Most links have no stated rate, and the link after a loss need not be the one before. A fixed limit for 64 kbit/s is about 80 short messages, so the rest would be lost on every link. |

**Test.** `TestNotesHoldUpNoCatchUp` is expected to fail.
