# `delivered` became `unknown`, though a friend still had the letter (F68, KJ16)

**Found by** a tester, with `kj16_delivered_becomes_unknown_though_a_copy_is_left`. It takes two lost disks.

**Cause.** The sender let the destination forget a verdict once the outcome had one copy, while the letter had two.

**Fix.** It waits for the second copy, for its latest 1,000 outcomes. With no bound, a friend that stays off would have the destination keep verdicts until mail stops.

**Test.** `TestAVerdictIsWantedUntilItsOutcomeHasAsManyCopiesAsItsLetter`. The model has no second copy.

**Cost.** While a sender has only one of several friends, its destinations keep up to 1,000 more verdicts between them.

**What it leaves.** An older outcome with no key can still become a true `unknown` in the same way.
