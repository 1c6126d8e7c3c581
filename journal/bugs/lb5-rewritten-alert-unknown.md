# LB5: a letter of an alert that had been written anew was unknown, and was then sent

**Found by** the tester `t3-fix-mail`, on real processes. 

**Cause.** [CB6's fix](cb6-owed-letter-called-unknown.md) knew only of names that were owed when the log opened.

**Fix.** It also knows those of an alert that is started again.

**Test.** `TestARepeatThatBringsNamesBackCallsNoneOfTheirLettersLost`.
