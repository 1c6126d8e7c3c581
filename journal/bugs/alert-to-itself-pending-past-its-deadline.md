# An alert's entry for its own node was pending past the deadline

**Found by** a tester's storm, once.

**Cause.** A letter to the node itself has its outcome from the start, and so gets no lapse. While that outcome waited for its copy, the alert called it `pending`, however late.

**Fix.** From the deadline on it is `unconfirmed`, and then `delivered`, like any other letter.

**Test.** `TestAnAlertToTheNodeItselfIsNotPendingPastItsDeadline`.
