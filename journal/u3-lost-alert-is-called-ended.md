# U3: a list whose alert was lost is said to have ended

**How it showed.** `send --to-list` has reached one of two homes. Its alert has no copy, as the friend is full, and the node loses its disk. The same command then says that
the run had ended, and to repeat it. Without that the second home gets nothing, and with it the first gets the message twice. (L6)

**Cause.** X1's fix takes any `no_such_id` for an alert that is over, and deletes the run's key (cmd/voltmesh/alert.go, `sendToList`). A lost alert gets the same 404.
Before that fix the key was used again, and each home had the message once.

**Test.** `TestAListWhoseAlertIsLostGoesOnAndReachesNobodyTwice`. The bug is open.
