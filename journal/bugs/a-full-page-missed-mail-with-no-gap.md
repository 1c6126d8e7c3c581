# A full page missed mail and marked no gap

**Found by** a tester, with `full_page_misses_mail_and_marks_no_gap`. 106 of 112 messages looked like all.

**Cause.** A full book makes no line for new mail, and only the freeing of a line noted a gap.

**Fix.** So does the freeing of an entry that has none.

**Test.** `TestAFullPageMarksTheMailThatAProgramTakesFromIt`.
