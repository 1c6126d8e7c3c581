# Two nodes stop each other after a detour

**Found** by the fault search, on mail seed 83208708: a backlog stood for 40 s on clean links of 10 Mbit/s.

**Cause.** A relay restarted, and the sender's bodies stepped round its doubtful link into a dead end. That node sent them back, and each of the two then held enough to stop the other.
When the link returned, the parked bodies stayed where they were. A stop lapses after 2 s and then lets five through, so the port never counted as blocked either.

**Fix.** Twice a second, a parked body whose link does not lead uphill is routed afresh, if an uphill link is open.

**Tests.** `TestBodiesThatAreStoppedOnADetourTurnBack` failed before. The seed failed with all of 20 dice, and now passes with all.

**Cost.** One look at the currents for each parked body, twice a second.
