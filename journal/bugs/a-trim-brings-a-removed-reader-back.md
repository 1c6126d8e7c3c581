# A trim takes the removal of a reader, which then returns

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** A reader was removed while two friends were off. The home lost its disk, gave those up, and sent 2 MB. When they returned so did the reader, and acknowledged mail was no longer freed.

**Cause,** by reading. A trim does not keep `annex.kindDropped` as a remnant. A removed person's notes returned in the same way. Invitations and tallies use the same drop, and were not tried.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `trim_brings_a_removed_reader_back` is expected to fail.
