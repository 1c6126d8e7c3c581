# KB9: an alert was lost with a disk, and nobody was told

**Found by** reasoning, and on real processes by the tester `record`.

**Cause.** It lived in a file with no copy.

**Fix.** It is in the mail log. See [F21](f21-alert-file.md).

**Test.** `TestAnAlertGoesOnAndItsStatesNeverGoBack`.
