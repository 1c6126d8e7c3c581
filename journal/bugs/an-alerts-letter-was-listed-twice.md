# An alert's letter was listed twice, and the judge looked at the wrong thing

**Found by** seed 667001400 of `search --aim alerts`, by way of a wrong guess. The judge saw `delivered` twice with no warning, and the guess was that the alert had written its letter again.

**The judge was wrong.** The simulator's client asks for an alert's states, and skipped its letters in the list of outcomes. That state had gone back to `pending` with the last copy, and on to `delivered`. The judge held this to the rule for cursors, and never saw what the cursor listed.
A history now says which states were asked for, and those are judged as before that rule. The client also records each final state of an alert's letter that its cursor lists again.

**The guess was a bug all the same.** An alert that outlives its letter writes it anew. A reader is warned if the log has lost something between a letter and the cursor, but the new letter is later than any cursor.

**Fix.** For an alert's letter, that stretch begins at the alert's own record.

**Test.** `TestAnAlertsLetterThatIsWrittenAgainIsListedAgainOnlyAfterAWarning`.

**Left,** by reasoning. A reader that comes only after the alert is forgotten gets no warning.
