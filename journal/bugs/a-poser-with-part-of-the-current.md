# A poser that draws only part of the current

Seed 1 of `TestMailGetsPastPosersOnACoast` passed at b27b642 and failed at 3794680. Six other seeds of 32 failed at both, so it had passed by luck. Every figure here is from the simulator.

**Cause.** The rotor gave a poser some pieces, and the rest arrived. Each piece that left with no timeout before it cleared the suspect, so nobody called, and no [trail](../posers-and-trails.md) was laid.
Each swallowed piece cost a timeout, for as long as the poser stayed. In three of the six seeds that fail at ec068b5, the victim's own letter then met a full silence, and had 20 s to wait.

**Fix.** In all six, one end had a friend above it in its own field, and the poser had begun at least 20 s before. That sign was read only after a silence. Now a node looks once a second, when it is awake anyway.
Once the sign has lasted 15 s, it calls at its first timeout, or at the first repeat that a name sends it, unless the way is thin or loaded. It does so once in a trail's life for each name.
With no liar the sign lasted 4 s at most, in three hurricanes of 500 nodes, 200 seeds of the search and 8 of the survey.

**A second fault.** In seed 67 the trail was laid during a search for a faulty relay. Only a datagram that goes straight follows a trail, and a search sends one in four straight. That one was a question. The piece that followed
its answer went aside and was lost, as did two more questions, and so round again: the letter was still there after 4 minutes. A piece now goes the way that the answered question went.

| Build | Seeds that fail |
|---|---|
| ec068b5 | 6 of 32 |
| Repeats take the quickest way in place of the current (at 3794680, left out) | 6 of 32, from 7 |
| The victim calls at the first loss | 0 of 32, and 1 of 128 |
| A piece also goes its question's way | 0 of 128 |

The reports of three hurricanes (`gen --nodes 500`, seeds 71 to 73) are the same as before, byte for byte. The test now plays seeds 8, 27, 31 and 67 too.

**Left,** by reasoning. A poser that holds only an anchor's field, and draws only part of the current, is above neither end, and still causes no call. Mail arrives, a timeout later for each lost piece.
Adding up a name's short silences would catch it. That was not built, since an overloaded way has those too, and everyone hears a call.
