# A poser that draws only part of the current

**This is open.** Seed 1 of `TestMailGetsPastPosersOnACoast` passed at b27b642 and fails at 3794680. It also fails with [aims](../quickest-way.md), the hedge's rider and the stand-in's longer delay
all switched off. Which change of timing flipped it was not found. Of 32 seeds, 3, 8, 27, 29, 30 and 31 fail at both commits.

In seed 1, the poser of an earlier case holds one anchor of the other end. The rotor gives it some pieces, and the rest arrive. Each piece that leaves with no timeout before it clears the suspect (by reading),
so nobody calls, and no trail is laid. Each swallowed piece costs a timeout, and 4,000 bytes take just over 10 s. The test allows its second and third letters 10 s, which assumes that the first has laid trails.
The other six seeds fail at those same two checks, and were not traced.

Letting repeats take the quickest way in place of the current makes seed 1 pass, and none of the other six. So it is no cure, and was left out.
A cure would call for a name whose pieces keep being lost while its questions are answered (reasoned).
