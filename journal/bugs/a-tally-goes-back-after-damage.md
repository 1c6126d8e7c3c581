# A tally goes back to an earlier answer after damage

- **Found by** the search's `apps`, seed 4300000100. Both friends' disks fail, and the asker then loses half of its records.
- **Shows as** `Safe` for a name whose later answer is still on the disk.
- **Cause,** as the test shows it. The seed fits that, but I did not read its disk. The answer's row and its acknowledgement are in a damaged batch with no copy. A later acknowledgement survives, and frees the answer's entry too, so the tally never reads that again.
- **Fix.** The replay keeps a short form of each freed message after which the log has a hole, and the tally reads those again. It goes by each message's turn, so a second reading changes nothing. To write every row that lacks a copy again with each acknowledgement was the other way, and costs the whole book each time.
- **Test.** `TestAnAnswerCountsThoughTheOnlyCopyOfItsRowIsDamaged`.
- **Cost.** Up to 4,096 such messages stay in memory, at some hundred bytes each, and only after a catch-up that has left a hole.
- **Left.** If a trim or an erasure has taken the entry too, no disk has the answer: the limit "The last copy". Answers that lie over 4,096 messages before the last hole are not read again.
