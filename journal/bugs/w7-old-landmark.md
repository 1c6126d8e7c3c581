# W7: behind a landmark of 843aa44, names that return were found up to 96 s late

- **Found by** the tester `t-fix-states`, with `old_landmark_hides_a_returning_name.py`: one upgraded sender in an old town, and an alert to 2,000 names that are off.
- **Cause.** Look-ups for such names are rationed to 19 a second, since polls find those that return. An old landmark ignores polls, and that looked like "none is listed".
  For the same reason each polled name counted as absent, so a known one was tried more seldom.
- **Fix.** A poll asks for an answer until its landmark has given one. After two rounds with none, that ration gets a quarter of a thin way, or 150 questions a second on any other.
  Only a landmark that answers polls makes a name absent by its silence.
- **Test.** `TestLookUpsGoFasterWhilePollsAreIgnored`. On real processes the script's six homes have the alert in 2 to 6 s (one run), as in an all-old town.
  `TestEveryLookUpHasItsTurnWithoutPolls` held the old rate, which was the bug. It keeps its limit, for a landmark that answers, as `TestEveryLookUpHasItsTurnThoughNoPollListsIt`.
- **Cost.** A flag in the poll, and a few empty answers for each change of landmark. Behind an old landmark, names that are off take four times as much of a thin way as they did.

## What is left

An old landmark can only be asked name by name. So beyond about 4,000 names on a fast way, and about 1,200 on 128 kbit/s, a round takes over 30 s, by calculation.
843aa44 itself asked for at most 4,096, with no ration, and that blocked other mail (F44). Upgrading the senders of large alerts last avoids it.
`TestEveryNameIsAskedForInTimeThoughPollsAreIgnored` shows it.
