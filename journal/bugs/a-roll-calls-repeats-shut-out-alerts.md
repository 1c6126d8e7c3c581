# A roll call's repeats shut out alerts

**Found by** a tester, with `asking_again_shuts_out_an_urgent_alert`. After 255 repeats and a cancel of the roll call, an urgent alert still got 429.

**Causes.** [The cancel missed the repeats](a-cancelled-roll-call-went-on-asking.md). And a finished roll call was kept whole while its last part was among the 16 newest alerts.

**Fix.** At the limit of 256, a finished roll call is as old as its first part.

**Cost.** Its tally goes then. The latest roll call still [outlasts every earlier one](a-cancelled-drill-passed-for-the-latest-roll-call.md), so an earlier one that is open must be cancelled too.

**Test.** `TestCancellingARollCallFreesTheRoomOfItsRepeats`.
