# Two witnesses counted one outage twice (Y1-2, Y1-4)

**Found by** a tester, with `two_witnesses_count_one_outage_twice`. On a board with no date, a letter of 110 s expired after 79 s. In the case `ignored`, mail of 73 s was said to be 27 s old.

**Cause.** The fix for [a late witness](a-witness-that-came-late-corrected-nothing.md) applies a correction to its boot and all earlier ones. If an earlier boot's witness was heard first, that boot got the outage from both.
And a note counted as compared once a later note shared any friend with it, though that friend had restarted since.

**Fix.** A correction spares the boots that were corrected after its own boot had ended, and its record names the latest of those. Once the shared friend is gone, another may add time to a note, but takes none away.

**Test.** `TestTwoWitnessesCountAnOutageOnce`.

**Cost.** One more mark in such a record. A boot is still corrected only once, so a spared one misses a further outage that only the second witness has timed, if that is heard late.

**Rejected.** Shortening the second correction by the first leaves the later boot's mail too young.
