# LB2: the cancel of an alert that had lost its names stopped none of their letters

**Found by** the tester `t3-fix-mail`, on real processes. CB3's fix caused it.

**Cause.** A letter no longer needed the record of its name to go on, and a cancel went only by those records.

**Fix.** Such an alert cancels all letters with its body that no other wants. Its counts still call the lost names failed.

**Test.** `TestACancelReachesTheLettersOfNamesThatWereLost`.
