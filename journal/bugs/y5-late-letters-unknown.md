# Y5: late letters that never left ended `unknown`

**Found by** the tester `t-fix-copies`, on real processes, in the first fixes of F1 to F6.

**Cause.** A later letter had passed them, so the destination said "forgotten".

**Fix.** That is `expired` for such a letter. It still fails before its deadline.

**Test.** `TestALateLetterThatALaterOneHasPassedExpires`.
