# Links

The losers here were ruled out on paper, except where a figure is given. Figures are from the simulator.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which handshake? | Noise KK, with the dialler's ID in the clear | IK | Friends know each other's keys, and a packet that names no friend costs no public-key step. |
| Both ends dial at once | Only the lower ID's dial is answered | Answering both | Each end could adopt a different session. |
| What is numbered? | Packets, never reused, and parcels apart | One number, resent | A late acknowledgement still measures the round trip, and a lost one does not send a duplicate down the rest of the path. |
| Keeping adverts in order | One batch on a link at a time | A version in every cell | It costs no state for each field, and paces itself. |
| A silent link | Leaves the circuit, but keeps its session for 5 s or more | Closing at once | A short cut or a pause would cost a handshake and both whole tables. |
| Counting an outage as loss | No | Yes, as at first | A link flapped 100 times then left the circuit 31 times, against a limit of 25 in its test. |
| The round trip without queues | From packets that had none ahead of them | From all packets, as at first | With a nominal rate 80 times too high, 477 of 967 packets overflowed the link. |

[overload-of-processors.md](overload-of-processors.md) says why a longer delay is believed only slowly.

## Links that lose most of their packets

The fault search found mail that waited a minute or more at a link with a loss of 0.9, beside a good path. The meter counts
failed round trips, remembers 200, and takes one answer to a whole burst for a success. After 45 s it put that link's failures
at 0.4, where the truth was 0.99. The receiver sees every loss as a gap in the packet numbers, so it now grades the link.

The bench is 2,400 of the search's graphs and loads, three quarters with a cycle. Their faults are replaced by one link that
turns to a loss of 0.7, 0.8 or 0.9 for good, one way or both. Seed 2008059 is a ring of 30 fast links of 235 ms, shrunk.

| Design | Failed in the bench | Delivered | 2008059, failed of 60 |
|---|---|---|---|
| Before | 9 | 119,329 | 19 |
| Price it and resend early, but keep it (half of the bench) | 4 of 1,200, as before | as before | 2 of 30 |
| Leave the circuit from a loss of 0.7 (half of the bench) | 0 of 1,200 | 6% fewer | 29 |
| Resend early from 0.65, and leave from 0.8 | 2 | 115,404 | 28 |
| **The same, but a link of 2,500 kbit/s or more stays and is priced** | 3 | 116,625 | 5 |

A price alone fails because a cable is at most 40 nepers long, and because friends and keepers use their own link whatever
it costs. Leaving alone fails on a long ring, which takes 16 s to get its fields back. **The cost** is that a slow link that
loses 0.8 or more now carries nothing even if it is the only way. It used to carry a trickle, which no promise covers.

Pinging every poor link five times a second, to see it recover, took Leipzig's control bytes from 70 to 88 a link and second. With
pings for ruined links only, two seeds gave 70 and 73, against 72 and 69 before. One of the two had a false death, and neither had before.
Outages can earn a link a poor grade too. While that gave it more patience out of the circuit as well, the link that flaps 100 times
left 32 times and not 5.

| Shrunk trial | Failed of 60, before | After |
|---|---|---|
| 2014947, 2018653, 2037451: a loss of 0.9 | 6, 9, 22 | 0, 0, 4 |
| 2032597: 64 KiB on a link whose delay has tripled | 60 | 0 |
| 2001905: two large bodies share links of 128 kbit/s, and the ring is cut; not fixed | 13 | 12 |

In 2032597 the window took the longer delay for a queue, and stayed at two packets: with jitter, a delay is believed only
after 3 minutes. It now goes by the last round trip with no queue, and a pinched link empties itself after 32 packets to get one.
Doing that on lossy links too doubled the failures of 2001905, from 40 to 81 of 200.

### Paths of several seconds: not fixed

In 2012106, 2035483, 216565 and 217089 a round trip takes 6 to 14 s, and the sender needs two to five in a row: a probe after
silence, one for each new era of a destination whose friend has just come or gone, and more for the letters of a second boot.
Timers are the lesser part. Holding a hidden era open for senders from 8 hops away, and not 64, changed none of their counts.
