# A failure is reported late after a replacement with an earlier date

**Found by** the search: `flood` 3100000372 and 3100000808, and three more of about 1,850 seeds. 0.7 has it too.

**How it shows.** The sender loses its disk, starts with its date set back, and has no friend that timed it. A waiting letter then fails up to 77 s later than the checker allows for the time that nobody measured. No mail is lost.

**Tried.** One such seed was traced as far as its faults: the only friend in reach had old copies. It has passed since the later fixes of the log's clock, and these two have not. Their cause is not traced.

**Test.** Seed 3100000372 in `TestSeedsThatAreKnownToFail`.
