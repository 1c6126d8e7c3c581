# A tally goes back to an earlier answer after damage (open)

- **Found by** the search's `apps`, seed 4300000100. Both friends' disks fail, and the asker then loses half of its records.
- **Shows as** `Safe` for a name whose later answer is still on the disk.
- **Cause,** as the test shows it. The seed fits that, but I did not read its disk. The answer's row and its acknowledgement are in a damaged batch with no copy. A later acknowledgement survives, and frees the answer's entry too, so the tally never reads that again.
- **Not fixed.** Only reasoned: after a catch-up in doubt, the inbox would have to show the tally entries that are freed and not yet trimmed. That helps only until the next trim, and they may be erased ones.
- **Test.** `TestAnAnswerCountsThoughTheOnlyCopyOfItsRowIsDamaged` is expected to fail.
