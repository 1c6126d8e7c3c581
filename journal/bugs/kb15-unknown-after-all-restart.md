# KB15: a letter from after a loss ended unknown if one end restarted with all its friends

**Found by** the search, in 22 of 100,000 seeds, which its judge counted apart.

**Cause.** No clock was left to show that the letter was younger than the loss.

**Fix.** See [asking first](../f11-f12-asking-first.md).

**Test.** `TestALetterAfterALossArrivesThoughEveryNodeRestartsBeforeTheEndsMeet`.
