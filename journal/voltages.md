# Voltages: representation and solver

All figures are from the simulator, one run each, unless marked.

## The problem

Each of 40,000 nodes must solve its part of about 800 fields from its friends' words alone, in 64 KiB, and repair them
within a second when a tenth of the links go.

## Published methods

These were weighed from memory of the papers, on paper. Only the first and the last two were built.

| Method | Taken or left |
|---|---|
| Electric routing by neighbour iteration (Kelner and Maymounkov) | Taken as the idea. Its Laplacian has no leak, so it needs a vector of all nodes and a random walk's mixing time. The lab's `electric` rival has stretch 2.95. |
| Asynchronous Jacobi iteration (Chazan and Miranker) | Taken. With a leak the matrix is strictly diagonally dominant, so it converges in any order of updates. |
| Over-relaxation and Chebyshev acceleration | Left. They overshoot, which makes false peaks, and they need a bound on the spectrum. |
| Conjugate gradients, multigrid, near-linear Laplacian solvers (Spielman and Teng) | Left. They need global sums or a global hierarchy. |
| Push-style local PageRank (Andersen, Chung and Lang) | Its cut-off is the noise floor of small fields. Pushing residuals was left: a lost or repeated residual is an error for ever, and an absolute value heals. |
| Diffusing computations (DUAL) | Left. A node waits for all its friends, and one paused friend stalls it. |
| Sequence numbers on request (Babel) | Taken, as epochs, but only after a fall of 8 nepers. |
| Checking the gradient with data packets (CTP) | Taken. A packet carries the untold voltages of its own fields. |

## Representation

| Option | Result |
|---|---|
| Volts in floating point | Underflows on a long path. Not built. |
| 16-bit logarithms | 512 hops of uplinks need more than 4,096 nepers at this step. Not built. |
| **22-bit logarithms in sixteenths of a neper, with the flags in the same 32 bits** | Chosen. A 513-node line of the longest cables works. |
| Rows found by a Go map | 75.6 KiB for 776 fields at 40,000 nodes. A fifth flag had also pushed a row from 24 bytes to 32. |
| **Rows found by a table of 16-bit row numbers** | 53.5 KiB for 778 fields, on the same coast. |

A small field has no radius of its own. The noise floor is the same everywhere, and the sink turns its voltage up or down.
So widening is an ordinary advert. The teller decides who is told, so nobody keeps rows for fields that don't reach it.

## The dead band adds up

Wrong guess: a band of 1 neper would keep voltages within 1 neper of the direct solve. On 40 graphs of up to 16 nodes, 2,088
voltages were off by 0.26 on average and **1.65** at worst, all too low. A new field converges from below, so the errors have
one sign. Telling a new field to within a quarter of a neper for 1.5 s, and rounding to nearest, gave 0.11 and 0.54.

Polishing only rises was not enough. A node that solved before its last link came up stayed 0.6 nepers high, and took 31% of
the traffic for 16% of the current. Both directions are polished now, and three splits are within 0.03 of the direct solve.

## Prices use up the allowance

A price that rose by 14 nepers on each of several links made whole towns withdraw live landmarks: on a chain of 10,000
nodes, the mean node heard 124 of 135. The first fix gave back 3 nepers of allowance a second. That removes the proof that a
dead field ends, and it was a suspect when real processes sent 172 million adverts (see [overload-of-processors.md](overload-of-processors.md)).
Now a node asks for an epoch at half its allowance, and nothing is given back.

## Adverts that wait

At 5,000 nodes in a storm, a batch held about two adverts. Letting rises wait 0.2 s, and news for higher friends 0.8 s, cut
control bytes from 241 to 193 a link a second, with p99 560 and 557 ms.

## Packets that turn back

A packet at a false peak goes wherever the new solve leads, which may be back. On a line of five real processes with a relay
killed, messages took up to 16 extra hops. Holding such packets was not tried: the way out of a real dead end is back too.
