# A cancel missed a courier from before its sender was half open

**Found by** reading each caller for [the rule of a half-open node](../half-open-only-adds.md), and shown in the simulator. The sender named no such courier, and the cancelled letter arrived.

**Cause.** Only a name's latest record of holders counted. One that a half-open sender wrote lacked those from before the loss.

**Fix.** Such a record replaces none from another stretch. The whole node joins them, and stores the result.

**Test.** `TestACancelReachesACourierFromBeforeItsSenderWasHalfOpen`.
