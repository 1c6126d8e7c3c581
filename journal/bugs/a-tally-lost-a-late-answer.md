# A tally lost a call for help

**Seen** by a tester, on real processes: look_at_the_tally_erases_a_call_for_help, answer_is_not_counted_when_its_roll_call_returns, tally_keeps_the_first_of_two_recovered_answers.

**Cause.** Lines had no order, a look wrote notes, and a reply to a missing question was passed over.

**Fix.** Each line has its letter's turn, and such replies are kept. Notes have an acknowledgement's room at a full friend.

**Test.** `TestTheLatestAnswerCountsWhenAFriendThatWasGivenUpReturns`.
