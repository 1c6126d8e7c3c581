# A stretch that came back in part repeated an outcome

- **Found by** `search --aim alerts`, seed 647000126. A reader with a cursor got `delivered` twice, with no `lost_place` before it.
- **Cause.** The sender lost its disk, and its only friend's copy was damaged. Some batches outlived the record of their term, and were kept as a late stretch. They had the letter and lacked its outcome, which was then written again.
  A reader is warned if the log has a hole between the letter and the cursor. But what a late stretch lacks is not noted as a hole, so the log claimed to know all that the reader had passed.
- **Fix.** The log knows what a reader had in such a stretch only where each place of it is kept or replaced. The inbox's mark `recovered` rests on the same question.
- **Not chosen** (reasoned). Noting those gaps as holes. A hole also says which terms had its records, and has them fetched if they turn up, so that would change what catch-ups keep.
- **The model** is unchanged. Its rule already demands the warning, and the fault was in how the log sums up what it lacks.
- **Test.** `TestALogKnowsWhatAReaderHadOnlyWhereALateStretchIsWhole`.
