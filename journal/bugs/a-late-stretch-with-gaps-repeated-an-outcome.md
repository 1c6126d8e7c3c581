# A stretch that came back in part repeated an outcome

- **Found by** `search --aim alerts`, seed 647000126. A reader with a cursor got `delivered` twice, with no `lost_place` before it.
- **Cause.** The sender lost its disk, and its only friend's copy was damaged. Some batches outlived the record of their term, and were kept as a late stretch. They had the letter and lacked its outcome, which was then written again.
  A reader is warned if the log has a hole between the letter and the cursor. But what a late stretch lacks is not noted as a hole, so the log claimed to know all that the reader had passed.
- **Fix.** The log knows what a reader had in such a stretch only where each place of it is kept or replaced. The inbox's mark `recovered` rests on the same question.
- **Not chosen** (reasoned). Noting those gaps as holes. A hole also says which terms had its records, and has them fetched if they turn up, so that would change what catch-ups keep.
- **The model** is unchanged. Its rule already demands the warning, and the fault was in how the log sums up what it lacks.
- **Test.** `TestALogKnowsWhatAReaderHadOnlyWhereALateStretchIsWhole`.

## A mark that the judge cannot explain

At bbf394a1, seed 689000093 of `search --aim apps` has an entry marked `recovered` "which no fault explains". It does so without the fix above too. Later commits have moved that seed's dice.
Shrunk, two friends each lose half of their records, after one has caught up from an image. The marked entries count as having turned up late, and their sender's later verdicts as forgotten.
The guess is that they outlived the record of their term, which the judge does not count as turning up late. That is not confirmed, and nothing was changed. The mail is read once and in order.
