# Two total losses within one second failed the next letter

- **Found by** `TestASlowClockAfterASecondTotalLossMakesNoNewLetterUnknown`, when look-ups became quicker. It had passed by luck: started up to 3 s later, it failed at 9 of 24 starts, with a period of one second.
- **Cause.** Once a node and all its friends have lost their disks, only the time of day puts the new term above the last, and terms count whole seconds. The test lost both disks twice within one, so random bits decided.
- **A wrong turn.** No machine is wiped that fast, so at first the test was given a second between the losses. That left the fault, and was taken back.
- **Fix.** A catch-up for which no friend vouches, and whose friends have lost disks too, ends no sooner than a second after it has made its term. The test now tries ten parts of the second.
