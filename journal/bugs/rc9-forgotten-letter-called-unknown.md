# RC9: a delivered letter that was forgotten became `unknown` after a clean catch-up

**Found by** the tester `t-core`, on real processes, after 101,000 later messages.

**Cause.** A keyed id does not tell its age.

**Not fixed.** In one history the letter was delivered and forgotten. In the other it was accepted with no copy just before the disk was lost. The node has the same log in both, and is asked the same id.
A 404 in the second is a silent loss (B2), which harms more than `unknown` in the first (D7). To tell them apart it would have to remember every key for good.

**Test.** `TestAForgottenLetterIsNotUnknownAfterACatchUp` is expected to fail.
