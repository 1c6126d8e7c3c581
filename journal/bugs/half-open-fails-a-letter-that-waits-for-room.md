# A half-open sender failed a letter that waited for a person's room (F142)

**Found by** a tester, on real processes. It was `unknown` at once, though it had never left.

**Cause.** Any new letter to her node counted as having passed it, and it then failed under a number that the destination had forgotten.

**Fix.** The note of passing names the person. A note of 0.7 names none, and counts for all. New mail for her steps aside behind the old letter, while half open if that is in hand, and otherwise as the node becomes whole.

**Tests.** `TestALetterThatWaitsForRoomOutlastsItsSendersHalfOpenMail` and `TestNewMailFallsInBehindALetterThatWaitsForRoom`.

**Cost.** Her new mail waits until its sender is whole. The rest of her node's mail does not.
