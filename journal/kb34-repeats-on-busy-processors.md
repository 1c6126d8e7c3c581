# KB34: mail is late in a storm on busy processors

**Found** in an earlier round's real hurricane. Asking first then took the starved hurricane's p99 over 10 s. All figures are from the simulator, at 240 nodes.

**Cause, in part.** With full processors, each crossing takes seconds, and a letter now needs three. A first question still timed out after 0.8 s, so it was often sent three times, with a certificate and a look-up.

**Change.** A path's least timeout allows for the node's lag, as the directory's waits do. The test is `TestNothingIsRepeatedSoonerThanSlowProcessorsCanAnswer`.

| Without, with | Mean p99, s | Load 30 s after the storm, above that before it | Seeds where that is over 0.1 |
|---|---|---|---|
| Seeds 1 to 10 | 11.1, 11.2 | 0.05, 0.02 | 1, 0 |
| Seeds 11 to 25 | 9.6, 9.2 | 0.05, 0.02 | 4, 1 |

So it spares a little work, and does not bring the p99 back under 10 s. None of these runs has a violation. **Cost:** under lag, a lost datagram is repeated up to 6 s later.

**A hump after the storm.** `TestAHurricaneOnStarvedProcessorsBreaksNoPromiseAndEndsCalm` failed on its first seed with these changes to the mesh, and before them it would have on 4 of 25.
In the step that failed, two nodes had each lowered their fields by 9 nepers at once, as a node among few fields does. That count down is dear on slow processors, so a node that was
slow in the last 5 minutes now narrows in steps. On seeds 1 to 15 the load from 95 s on fell on six, by up to 0.11, and rose on none. Its field stays wide for longer.

**Left.** The bug is open. That test looks at one step of 5 s, and even before the storm such steps range from 0.40 to 0.61. So 2 of those 15 seeds are still over its limit, and a change of timing can fail it by chance.
