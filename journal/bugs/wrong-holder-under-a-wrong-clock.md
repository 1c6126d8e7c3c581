# A letter reached the wrong holder of a name under a wrong clock

**Found by** testers and a second reader (models). B3, PE8 and X19 had been weakened for it.

**How it showed.** A letter waited while its name passed on, and through a restart that no friend timed. A clock that stood still or jumped then gave it to the next holder, or gave hers to the owner.

**Cause.** The tray was chosen by comparing two ages, whatever vouched for them.

**Fix.** A letter for a person has a postmark: its date, and whether one boot, friends or nothing timed its age. A handover has its date and boot. If both ages were timed, they decide.
If not, the dates must say the same, by more than the two reckonings differ. Otherwise the destination refuses the letter, and its sender sees `expired`. See `mailbox/handover.go`.

Refusing after every untimed restart was rejected: with right clocks, each blackout would fail all waiting mail for such a name.

**Test.** `TestALetterReachesNoWrongHolderOfANameWhateverTheClocksSay`.

**Cost.** For 7 days after a name passes on, such a letter can fail before its deadline. Couriers count as untimed, so carried mail for that name needs a date at both ends.

**What is left.** Two errors that agree look like none: a date that was already wrong at the writing or the handover, and a restart that shifts the age as far.
A sender on 9ca07a8 has no postmark, so its age is believed if the handover's was timed. A clock that jumps over 7 days forward is believed if the letter has no date.
