# RD4: a repeated letter turns `unknown` at a later restart

**Found by** the core's tester, on real processes. (B2, D6)

**How it showed.** A data disk is away. A client hears `unknown` of a keyed letter, and repeats the key. The disk comes back. After a trim and a plain restart the letter is `unknown`, and is never sent.

**Cause.** The node writes down an id that it has called `unknown`, and spared the letter only while the repeat's record was in the log. The first try is kept in the repeat's stead, so a trim dropped that record and carried the other two.

**Fix.** A repeat ends the note of its id, which no trim then carries.

**Cost.** None measured. A repeat of such an id takes one pass over at most 12,500.

**Test.** `TestARepeatOfALetterThatWasUnknownOutlastsATrim` failed before.
