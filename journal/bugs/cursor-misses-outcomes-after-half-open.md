# A cursor missed old outcomes with no warning (F144)

**Found by** a tester, on real processes. The node had sent more than it remembers while half open.

**Cause.** The warning went by the cursor's highest position. That was in the half-open term, and says nothing of earlier ones.

**Fix.** A whole log counts only positions that cover all terms.

**Tests.** `TestACursorFromAHalfOpenTermIsToldOfOlderOutcomesThatItHasMissed`.

**Cost.** `missed` can be a false alarm, if all that was forgotten is from the half-open time.
