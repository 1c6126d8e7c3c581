# A cursor of a lost stretch hid new mail (KB7, R6)

**Found by** reasoning (KB7), and by the tester `t-record` (R6).

**How it showed.** After an image of which no friend held anything later, or after a total loss on a slow clock, new entries had keys below a reader's cursor. It missed them, and its next acknowledgement freed them.

**Cause.** Only the catch-up that the cursor itself began, in the same boot and term, made a fork for it.

**Fix.** A term knows where each earlier boot ended, and a cursor names the four boots before its own. One that the log never had goes back to where its branch parted. One of a term that no catch-up saw goes back to the first term that began in doubt.

**Tests.** `TestACursorOfABranchThatLeftNoCopyMissesNothing`, `TestACursorOfALostTermMissesNothingOfALowerOneThatCameLater`. R6's script holds in three of its four cases.

**Cost.** A cursor is up to 22 characters longer.

**Still open.** On the slow clock, the node's first letter to an old correspondent has a number below the lost ones, and ends `unknown`. Nothing that is left says how high the lost term was. `TestASlowClockAfterATotalLossMakesNoNewLetterUnknown` is expected to fail.
