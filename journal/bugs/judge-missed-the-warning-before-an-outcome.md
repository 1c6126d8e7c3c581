# An outcome seemed to come twice with no warning (KW4)

**Found by** the search, as `roles` 530356. It was listed as a bug of the node, "with no `lost_place`".

**Cause.** The judge was wrong. The sender lost its disk twice, and each friend once. The trace, which now shows such refusals, has `delivered` at 1.6 s, and `lost_place` at 10.2 s just before the second. The API's manual says that outcomes can then come again.

**Fix.** The checker allows the same outcome again if the warning came between the two, and a loss with doubt did too. A prototype had asked only whether the client was ever warned, which would have excused every later repeat.

**Test.** `TestAnOutcomeMayComeAgainOnlyAfterAWarningAndALossWithDoubt`, and the seed in `TestAnOutcomeComesAgainOnlyAfterAWarning`.

**Cost.** None.
