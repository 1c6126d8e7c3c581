# PC6: a removed conversation's sent messages came back from the notes

**Found by** the tester `t2-page`, on real processes. [KB10's fix](kb10-conversations-have-no-copy.md) caused it.

It had two cases. An erasure with no friend connected is [QC1](qc1-erased-alone-comes-back.md), which is open. An erasure before Start is [QC3](qc3-removed-conversation-returns.md), which is fixed.
