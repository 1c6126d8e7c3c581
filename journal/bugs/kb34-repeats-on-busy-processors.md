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

## After the changes of wires-that-change.md

Seeds 1 to 10 of the starved hurricane have no violation. Their p99 is 7.9 to 15.1 s, with a median of 10.9, so nothing was gained there.

The overloaded one has 173 to 301 late letters on seeds 1 to 3, and drains. Its processors are 84 to 91% busy before the storm and full during it.
Of its packets 28% are upkeep, 27% adverts, 22% copies, 9% receipts and 5% bodies. No one kind of repeat stands out, so the cure would be fewer packets of every kind.

Three small ways to that were tried, and none was kept.

| Late letters in the overloaded hurricane | Seed 1 | 2 | 3 |
|---|---|---|---|
| As it is | 307 | 182 | 172 |
| A third of the pings while lag is over 0.1 s | 286 | 190 | 194 |
| Adverts' gaps grow twice as fast with lag | 69 | 156 | 225 |
| They go on growing up to 0.5 s of lag, and not 0.2 | 222 | 139 | 97 |

The last is where to begin. But it cures no seed, it slows the repair of routes under lag, and it was not tried on real processes.

## Two figures of the simulated hurricane of 40,000

That run was not repeated, so both are from reading the code.

- **"Slowest resume never" beside a PASS.** `resume_max_s` counts a letter that expires a moment after its ends are joined, which breaks no promise. `resume_max_timely_s` leaves those out, and is the one to compare with 30 s.
- **396 KiB of routing state.** That is the room of the table of fields, which reuses its rows and never shrinks. So it shows each node's peak. A field takes 74 bytes at 1,000 nodes, in a calm and in a hurricane alike,
  which makes it a peak of about 5,500 fields, where the storm has 1,300. Why fields were that wide is not traced. calm-after-a-storm.md has the likely cause.
