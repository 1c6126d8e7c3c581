# Routing is slow after some faults (KJ17, KJ20, KJ21, KA40, KA63, KA65)

**Found by** earlier measurements, which the first column links. All figures are from the simulator, one run each. No attempt was kept.

| Row | Now | Attempt | Test, expected to fail |
|---|---|---|---|
| [KJ17](a-live-landmark-counts-down.md), [KA63](../turns.md): a town props up stale voltages, and letters circle | The hurricane of 1,280, seed 950402, breaks no promise. 99.85% come within 2 s, and the slowest resume takes 4.5 s. Real processes were not run. | After a withdrawal, believe for 4 s only the friends that offer the new epoch: 99.89% and 5.9 s. | On busy processors, the older `TestAHurricaneOnStarvedProcessorsKeepsItsSlowestMailUnderTenSeconds`. None isolates the count. |
| [KJ20](a-field-that-crossed-only-a-ruined-link.md): packets stay queued at a ruined link | A backlog of 1 MiB takes 27 to 59 s in 16 seeds, beside a detour that needs 10. | Route the queue afresh when the link is graded: 27 to 57 s. It held nine packets at most, so the time goes elsewhere. The flooded wire of that row was not played. | `TestABacklogLeavesAFastLinkThatBeginsToLoseMostPackets` |
| [KJ21](a-town-with-no-landmark.md): a town has no landmark | A fresh seed, `shapes.py thin --nodes 1500 --seed 5203`, breaks no promise, and 99.92% come within 2 s. 4,000 nodes were not played. | The next row's. | None |
| [KA40](../load-accounts.md): look-ups fill a bridge | Seed 931050 has 10 violations. Look-ups are under a tenth of the bridges' bytes. | Elect a landmark wherever all others are beyond a thin link. Look-ups on bridges fell from 1,128 to 556 kB, and 7 violations stayed. | A case of `TestSeedsThatAreKnownToFail` |
| [KA65](../turns.md): too many landmarks are elected | A line of 400, with hops of 30 ms, elects 128 and keeps 73. It settles in 105 s. With hops of 5 ms it elects 42, so the turns are probably shorter than the news takes. 40,000 nodes were not played. | Waiting for a steady estimate in small networks too elects 96, and turns three times as long elect 77. They settle in 107 and 111 s. | `TestALongLineElectsNoLandmarkThatMustRetire` |
