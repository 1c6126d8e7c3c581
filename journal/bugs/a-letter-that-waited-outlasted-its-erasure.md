# A removed person's letter that had waited for room stayed on the disk

**Found by** a tester (a model), with `removed_persons_letter_that_waited_stays_on_the_disk`.

**Cause.** A letter that comes back from a siding is written again. That record was newer than the erasure, and so was spared. A letter whose number is raised after a catch-up had the same gap, by reading.

**Fix.** The erasure is noted again, in the batch that has the new record.

**Test.** `TestARemovedPersonsLetterLeavesTheLogAfterItHasWaitedForRoom`.

**Cost.** One short record for each such letter. Other dead texts from in between go too.
