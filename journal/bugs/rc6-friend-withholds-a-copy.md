# RC6: a friend withheld its last confirmed copy, and said that it was whole

**Found by** the tester `t-core`, on real processes. A catch-up then said "nothing lost", and lacked a letter, a cancel or an entry.

**Cause, fix and tests.** Those of [RC7](rc7-own-last-write-withheld.md). The friend shows the copy, or else only relays, so that the catch-up waits for it.
