# A letter that a later one has passed fails before its deadline

- **Found by** the fault search: seed 73102606, and seeds 1459, 3914, 10458, 12214, 16656 and 16983 of `--aim alerts`. (B2)
- **How it showed.** An offer gets no answer, and the disk is lost. A later letter to the same name is delivered. An old disk then brings the first letter back. Its client repeats the key, gets 202, and `expired` at once.
  In the other seeds, damage takes an alert's letter and leaves a later one.
- **Cause.** The node cancels a letter that could only arrive out of order. The answer is true, and comes early.
- **Open.** Two histories leave the same disk. In one the first offer got no answer, and the letter may follow the later one. In the other it got 202 just after the old disk was copied, and must not.
  So the node cannot send it. It could keep it `pending` until its deadline, for up to seven days. That would hide from the sender a failure that is already certain, and break the promise that mail flows instead.
  An early and true failure harms less, so it stays. This was reasoned, and no other rule was built.
- **Test.** `TestARepeatDoesNotFailEarlyBecauseItsFirstTryHasTurnedUp` is expected to fail.
