# KB8: mail that was accepted on an old image became void

**Found by** an excuse in the judge.

**Cause.** The catch-up voided all of an earlier term that the newest did not list.

**Fix.** What no term has seen is kept, as a branch if need be. See [F1](f1-catch-up-voids-unseen-mail.md).

**Test.** `TestMailAcceptedOnAnImageFromBeforeACatchUpIsKept`.
