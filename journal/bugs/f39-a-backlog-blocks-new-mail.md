# What a node accepted while cut off blocked all its mail (F39)

**Found by** the testers `letters` and `disks`, with `outage_backlog_blocks_all_mail.py` and `dead_mail_blocks_a_returning_node.py`. Urgent mail took 78 s after the links came back.

**Cause.** The log becomes Safe in order, so every new record waited for the copies of the whole backlog, dead letters included.

**Fix.** If what was confirmed with no friend, or written by an earlier boot, would take over 5 s or 128 KiB, a safe mark stands in for it, as for converted mail.
It is then copied behind new batches, and trims take the dead part. In the two scripts, on real processes, the urgent letters took 0.1 to 0.3 s (one run each).

That went too far for an earlier boot: see [the repeat with no copy](cd2-repeat-confirmed-with-no-copy.md).

**Test.** `TestNewMailDoesNotWaitForTheCopiesOfABacklog`. The model was not changed: it is the mark for a batch that fits nowhere.

**Cost.** A node that loses its disk before that backlog is copied is now in doubt, and mail that waited for it may end `unknown`. The backlog itself had `copies: 1`, and was lost
in that case before too. Over 360 seeds of the search (simulator), `unknown` stayed at 8,433, and `erased` rose from 16,521 to 16,533.
