# An open roll call was forgotten, or mixed with another

**Seen** by a tester, on real processes: open_roll_call_is_forgotten_for_a_long_list, tally_shows_last_weeks_drill, roll_calls_share_their_answers.

**Cause.** Only one reason for forgetting spared a question, and any reply_to without a dot joined roll calls.

**Fix.** `Questions.RollCall` defines one, and it is kept whole while a part is open. It costs more 429s.

**Test.** `TestARollCallIsKeptWholeWhileAnyPartIsOpen`.
