# PC1: after a catch-up in doubt, an alert skipped a home that had once got new keys

**Found by** the tester `t2-page`, on real processes. The fix for an alert that arrived twice caused it.

**Cause.** An unsent name's letter was taken to have left for the earliest era that the node knew, which was that of the first keys.

**Fixed in part.** It goes to the name's present keys. A name that has lost history is still skipped, unless the node has an outcome from between that and the alert.

**Cost.** A name that gets new keys between the alert's start and the catch-up can have it under both.

**Tests.** `TestAnAlertInDoubtGoesOnToANameThatOnceGotNewKeys`. `...ThatOnceLostItsHistory` is expected to fail.
