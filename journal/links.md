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
