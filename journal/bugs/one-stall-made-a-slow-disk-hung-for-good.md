# After one stall, a friend's slow disk counted as hung for good

- **Found by** a tester, with `one_stall_of_a_slow_disk_never_ends`. Behind a hub whose syncs take 2 s, no letter got a copy or was called delivered after a stall of 17 s.
- **Cause:** while any shelf's write was hung, another counted as hung after 1 s, and then did the same to the next. The rule is old. The sync of `heads` doubled the length of a write, which probably made the writes overlap without a gap.
- **Fix:** only a write that has itself taken the whole 15 s shortens the time of others.
- **Test:** `TestSlowWritesDoNotKeepEachOtherHung`, and the script. The simulator did not show it: `TestASlowDiskTakesCopiesAgainAfterAStall` passes without this fix.
- **Cost:** none known.
