# Where the time goes at full size

## The question

In a hurricane of 40,000 real processes, with hamlets on slow radios and drowned clinics, how far is each phase from its limit, and what do the machines and the slowest letters wait for?

One machine cannot answer it. It holds 1,280 processes, which have 54 landmarks and not 300 or more, an undivided directory, and three or four hamlets and not 257. The simulator charges nothing for a start, a wake-up or a shared core.
Nor can a smaller fleet: 8,000 real processes once passed just before 40,000 failed ([real-hurricanes.md](real-hurricanes.md)). So it takes 1,000 cores, as 125 machines of eight, for one run of 200 s.
The scenario was first played at 6,000 nodes in the simulator, and at 600 as two shares on one machine.
