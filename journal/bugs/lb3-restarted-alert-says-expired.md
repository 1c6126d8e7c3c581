# LB3: a lost alert that was started again called a home expired that had it

**Found by** the tester `t3-fix-mail`, on real processes.

**Cause.** A new alert takes its unsent names never to have had a letter.

**Fix.** After a catch-up any alert with a client's key may repeat a lost one, so it asks its destinations, as a single keyed letter does. The rule that says when a keyed id may be lost says how long that lasts.
The first fix did so only for an alert that the node had called lost. It missed one that nobody had asked for, and is gone.

**Cost.** On a node that has caught up, a cancelled alert's unsent names stay `unconfirmed` until each is in reach, and each is [queried](pc2-cancel-spoils-the-next-list.md). `send --to-list` always gives a key.

**Test.** `TestALostAlertThatIsStartedAgainAsksWhoHasIt` and `TestAnAlertThatIsRepeatedBeforeItIsMissedAsksWhoHasIt`.
