# A step back of the date counted as a day of age

**Found by** the search: `flood` 3000000487. A letter's age was 24 h too high, so one with a shorter deadline would fail early.

**Cause.** The date was set back a day, and the node then started on a disk from before that. Its half-open log gave its first batch that disk's date, and noted the step after it. The friends that came back had the step too. So the merged log seemed to go a day forward between their last batch and that first one.

**Fix.** If the date is behind the old disk's, the first batch has the boot's own date, as it has on an empty disk.

**Test.** `TestAStepBackThatAnOldDiskLacksAgesNoLetter`, whose letter expires without the fix. Of 48 seeds of `flood` with a step back and an old or damaged disk at one node, three changed: that one passes, and two deliver one and two letters more. **Cost:** none.
