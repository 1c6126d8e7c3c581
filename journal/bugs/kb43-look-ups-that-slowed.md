# KB43: a name that returned after an hour could miss the 30 s

**Found** by reading, before this round.

**Cause.** The outbox asked ever less often for names that had not been found for an hour, once it had over 16. Their look-ups lapsed between its tries.

**Fix.** That rule is gone. The directory's rations bound the cost, and its polls find a name that returns ([F44](f44-names-that-are-off.md)). After an hour a question costs eight tokens, which leaves more to the polls.

**Test.** `TestANameThatReturnsAfterHoursIsFoundAmongManyThatDoNot` fails without it. `TestLookUpsForManyMistypedNamesSlowDown` is unchanged.

**Cost.** Polls go on for as long as the letters are kept.
