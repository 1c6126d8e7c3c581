# Repeating the key of a passed letter did nothing while its destination was off (F142)

**Found by** a tester, on real processes.

**Cause.** A letter that may have left got a new number only once its destination had said that it lacks it. The repeat got 202 and was forgotten.

**Fix.** It gets its new number at once and keeps the former, by which it is asked about first. [The decision](../half-open-only-adds.md#a-stored-repeat) has the options. A letter to a role, one with a receipt, and one that is passed a second time still need their destination on.

**Tests.** `TestAKeyThatIsRepeatedWhileItsDestinationIsOffSendsItsPassedLetter` and `TestARepeatedLetterThatMayHaveArrivedIsAskedAboutByItsFormerNumber`.

**Cost.** A round trip for that letter.
