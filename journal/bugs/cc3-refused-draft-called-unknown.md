# CC3: after an old loss, a draft that was only refused was called unknown

**Found by** the tester `t-clients`, on real processes. It is the cost of [X4's fix](x4-never-taken-after-a-loss.md).

**Cause.** The page left it to the node to say whether it had taken a draft. After any catch-up a key with no record may be that of a lost letter.

**Tried, and undone.** The page counted the offers that were not refused. That caused [PC4](pc4-not-sent-but-delivered.md).

The node cannot tell either. In one history the key was never taken. In the other it was taken with no copy before the disk was lost. The log is the same in both, and "never taken" would be false in the second.

**Test.** `TestAKeyThatWasNeverTakenIsNotUnknownAfterAnOldLoss` is expected to fail.
