# A roll call's choice wrote the suggested command (F99)

**Found** by a tester at 9ca07a8: `roll_calls_choice_writes_the_suggested_command`. An owner who copied what `inbox` printed invited the sender as a friend.

**Cause.** The choices and the command shared a line. A name that begins with a hyphen was also taken for a flag.

**Fix.** The command has a line of its own, with `--` before the name. It costs nothing. **Test.** `TestNoChoiceOfARollCallIsPartOfTheSuggestedCommand`.
