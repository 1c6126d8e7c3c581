# CD7: an alert arrived under a name's old keys, and again under its new ones

**Found by** a tester, on real processes. [The fix to PC1](pc1-alert-skips-new-keys.md) caused it.

**Cause.** After a catch-up in doubt, a letter that may have left was bound to the name's present keys, also if those were younger than the alert.

**Fix.** The record of an alert's names has the generation of each, in the byte of its verdict. The letter counts as having left for that one, as a plain letter does.

**Cost.** A name that gets new keys between the alert's start and such a catch-up is `unknown`, even if its turn had not come. An alert that was stored before this change counts as having gone to the first keys.

**Test.** `TestAnAlertThatOldKeysHaveHadDoesNotGoToNewOnes`.
