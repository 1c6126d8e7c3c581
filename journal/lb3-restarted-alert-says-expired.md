# LB3: a lost alert that was started again called a home expired that had it

**Found by** the tester `t3-fix-mail`, on real processes. 

**Cause.** A new alert takes its unsent names never to have had a letter.

**Fixed in part.** One that the node has called lost, or that had lost names, asks their destinations. If nobody has asked for it first, it looks like any new alert.
To ask for all alerts after any catch-up would close that, but no cancelled name that is off would then expire. That was not tried.

**Test.** `TestALostAlertThatIsStartedAgainAsksWhoHasIt`. `TestAnAlertThatIsRepeatedBeforeItIsMissedAsksWhoHasIt` is expected to fail.
