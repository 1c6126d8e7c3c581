# U6: Y5 remains if the friend is full

**How it showed.** A large letter with no copy and a short one wait for a name that is off. The sender boots once before its disk is mounted, and the short one is delivered.
With the disk back, the large one ends `unknown` a day early, though it never left and no disk is lost. (D5, B2)

**Cause.** The boot without the disk misses a batch that a mark stood in for, and begins an era. `mayHaveLeft` (outbox/era.go) then takes every older letter to have left,
also once all of the history is back. So `passedUnsent` does not hold.

**Test.** `TestALateMountWithAFullFriendMakesNoUnsentLetterUnknown`. The bug is open.
