# A landmark's own offer passed for an echo

All figures are from the simulator.

**Found by** `TestAnAgeThatIsWrongSaysSo`, whose seed 601200244 confirmed a letter 0.8 s too late from 6f7dcfa7 on. That commit only moved the dice, by one more byte in a withdrawal: 1 of 40 dice was late before it too.

**Cause.** A landmark restarted behind a link that had come to take 4.6 s one way. Its friend heard the field again far below the best level of that epoch, and took it for an echo. The request for a new epoch and its answer took 13 s, with no route meanwhile.

**Fix.** An offer at the top of a landmark's field is the landmark's own, so it is taken. Nodes further on still ask for an epoch.

| That seed on 120 dice, about 110 of which deliver the letter | Confirmed at 78 s or later | Latest, s |
|---|---|---|
| 8e5b627e | 55 | 85 |
| Before the fix | 56 | 84 |
| After | 6 | 82 |

**Tests.** `TestALandmarksOwnOfferNeedsNoEpochOverALongerLink`, and that seed.

**Cost.** None is known. Large scenarios were not measured again.
