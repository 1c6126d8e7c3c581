# U3: a list whose alert was lost is said to have ended

**How it showed.** `send --to-list` has reached one of two homes. Its alert has no copy, as the friend is full, and the node loses its disk. The same command then says that
the run had ended, and to repeat it. Without that the second home gets nothing, and with it the first gets the message twice. (L6)

**Cause.** X1's fix takes any `no_such_id` for an alert that is over, and deletes the run's key (cmd/voltmesh/alert.go, `sendToList`). A lost alert gets the same 404.
Before that fix the key was used again, and each home had the message once.

**Fix.** A node that has ever caught up, or has not yet heard a friend, answers an unknown alert with `may_be_lost`. The command then goes on under the run's key until the
run's deadline, and each destination knows the key. That is also the explicit failure which a lost alert lacked (KB12).

**Cost.** A new error code, still with status 404. After any catch-up a mistyped id gets it too.

**Test.** `TestAListWhoseAlertIsLostGoesOnAndReachesNobodyTwice`. Found by the tester t-last.
