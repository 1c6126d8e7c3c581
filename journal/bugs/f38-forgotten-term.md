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

**With a hole,** the forgotten term may have lacked an entry that a later one has, so no move could be noted under the entry's own term. But a friend that cannot write holds the same for both catch-ups.
So a cursor now has a hash of what its term began with (`Log.Basis`), and its positions count in any term that begins with just that. `TestACursorOutlivesAForgottenTermThatHadAHole` failed before,
and `TestACursorOfAForgottenTermHidesNothingThatThisLacked` guards the other side. It costs 11 characters in the cursor of a node that has caught up.

**Still open.** The later term begins with more or less, as when the hole's disk turns up, or the reader is away until a further catch-up. A hash cannot say which entries the reader has had, and a list of the holes has no bound.
To skip one would lose it, so they are repeated. `TestACursorOutlivesAForgottenTermThoughItsNodeThenFindsMore` is expected to fail.

**Since then** a cursor names such letters: see [recovered mail](../recovered-mail.md).
