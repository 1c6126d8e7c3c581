# An erased letter kept its addressee's name

**Found by** a tester, on real processes. It came with [another fix](the-export-ran-ahead-and-forgot-a-person.md), and no release has it.

**How it showed.** A removed guest's letter had expired, and the disk still had the name of the person to whom she wrote.

**Cause.** A failed letter's record keeps its person, for the export's row. An erasure took such a record for one with no text, and never looked again. The note of a withheld outcome had the name too, and no erasure reads those.

**Fix.** The name counts as a text, which is dead once the outcome has a copy. The row is written with the outcome, so it has the name by then. The note leaves it out.

**Test.** `TestTheAddresseeOfAnErasedLetterThatFailedLeavesTheLogWithItsOutcome` fails without either half.

**Cost.** One more replacement of such a record. After a restart, a letter whose outcome is withheld is listed without its person until that is shown, as in 0.7.
