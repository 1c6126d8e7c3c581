# LC2: a give-up is forgotten while the data disk is absent

**Found by** the tester `t2-log`, on real processes. It is the rest of OC7.

**Cause.** A store that stands in for an absent disk is suspect at each opening, which begins a new catch-up.

**Fix.** To keep every give-up there would also keep one from a store that lay hidden for months, and give a friend up unasked. So half of a stand-in's stamp is now a digest of `data.mark` and `restored`, which it leaves alone and any other run changes.
If the stamp still matches, and the log has been written under it, the catch-up goes on with its give-ups.

**Tests.** `TestAGiveUpOutlastsARestartWhileTheDiskIsAbsent`, `TestAStandInIsResumedOnlyInTheSameAbsenceOfTheDisk`.

**Cost.** Such a stamp has 30 random bits, not 62. A crash between an opening and its first write still asks for the give-up again.
