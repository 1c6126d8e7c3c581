# LC2: a give-up is forgotten while the data disk is absent

**Found by** the tester `t2-log`, on real processes. It is the rest of OC7.

**Cause.** A store that stands in for an absent disk is suspect at each opening, which begins a new catch-up.

**Not fixed, and not tried.** To keep the give-up there would also keep one from an old copy, or from a store that lay hidden for months, and give a friend up unasked.

**Test.** `TestAGiveUpOutlastsARestartWhileTheDiskIsAbsent` is expected to fail.
