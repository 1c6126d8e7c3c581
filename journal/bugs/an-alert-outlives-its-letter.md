# An alert sent a lost letter again, and it arrived twice

- **Found by** the fault search, once it drew alerts: seeds 2268 and 5008 of `--aim alerts`. (B2, D3)
- **How it showed.** A sender catches up in doubt. It has an alert, and not the letter that a name has already had. That name has lost its history too. It got the alert a second time, or was called `expired` if the deadline had passed.
- **Cause.** In doubt, each letter counts as having left in the era that the sender knew. A letter that the alert wrote anew counted as new, and went to the name's present era.
- **Fix.** Such a letter counts as having left too, in the era of the last outcome before the alert. The name says `delivered` or takes it if that era lasts, and it is otherwise `unknown`.
- **Test.** `TestAnAlertIsNeitherRepeatedNorExpiredWhereBothEndsHaveLostItsLetter` failed before.
- **Cost.** After a catch-up in doubt, an unfinished alert does not go to a name that has lost history or changed keys since the sender last wrote to it. That name is `unknown`, as it would be for a letter.
