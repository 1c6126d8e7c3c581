# Cancels made their letters arrive (F69)

**Found by** a tester, with `cancelled_letters_wake_up_at_the_destination`.

**It showed** when letters waited in a full inbox's memory, and were cancelled behind a cut link. They arrived a minute later, as the link returned.

**Cause.** Any request of their sender put all its held letters back in turn, before the cancels for them had come.

**Fix.** Letters that are put by at the end of a visit keep their pieces, but lose their turns. Each must be named again, which a sender does only for a letter that it still wants.

**Test.** `TestLettersThatOutlastASilenceAreTakenOnlyOnceTheyAreNamedAgain`.

**Cost.** After a silence of 30 s, each such letter needs one query.
