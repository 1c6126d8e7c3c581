# Y4: a reader of outcomes missed those of a late stretch

**Found by** the tester `t-fix-copies`, on real processes, in the first fixes of F1 to F6.

**Cause.** They kept keys below its cursor.

**Fix.** They are listed again, as entries are.

**Test.** `TestOutcomesThatTurnUpLateAreListedOnce`.

That was later replaced by [cursors that name their terms](ra2-cursors-name-their-terms.md).
