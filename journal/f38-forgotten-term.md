# A term that a friend had only in memory repeated handled mail

**Found by** the fixer of F38, by reading. The second form was found while mending the first.

**How it showed.** A node loses its disk behind a friend that cannot write, catches up, and is read. The friend restarts, and the node loses its disk again. A reader that kept its cursor got the same mail again (C2, C3).

**Cause.** No disk ever had the term in between, and a cursor passes only what the log had in the term in which it moved. There were two forms.

1. An entry that the friend held was read in the forgotten term.
2. An entry that had no copy was taken again there on its receipt, and read. The same receipt had it taken a third time, under a key that no cursor had passed.

**Fix.** For the first, a move is also noted under the entry's own term, where the log has all that this term had (`Log.HasAllUpTo`). The model has the rule.
For the second, a letter is taken again only if something lasting would show that. That is a friend that can write, or the sender's note of a new era. Otherwise it is `unknown`, and so is one whose sender names a lost era.

**Tests.** `TestACursorOutlivesATermThatAnUnwritableFriendHasForgotten` and `TestALetterIsNotTakenAgainInTwoTermsOfWhichOneIsForgotten` failed before. So did `forgotten_term_repeats_mail.py`, the first form on real processes.

**Cost.** A cursor that reads older mail after a catch-up can have one more position. An unacknowledged letter that had no copy is `unknown`, and not sent again, if its destination loses its disk while its friends still cannot write.

**Still open.** With a hole, the forgotten term may have lacked an entry that a later one has, as when the hole's disk turns up. In one history the reader has had the entry, and in the other not, and its cursor is the same in both.
To skip the entry would lose it, so it is repeated. Only a cursor that lists the holes could tell, and those have no bound. `TestACursorOutlivesAForgottenTermThatHadAHole` is expected to fail.
