# Serial radios

A packet is one KISS frame, and a radio is one endpoint for all friends on its channel. The link layer needed no change.

| Choice | Why |
|---|---|
| No address or AX.25 header | That would add 16 bytes to an acknowledgement of 28. A frame for another node fails its tag, as a stray UDP packet does. direwolf 1.6 passes such frames. |
| A packet past the limit on airtime is dropped | A queue would hold it for minutes, while the link sends it again. At most 20 s wait in the radio. |
| A quarter of the hour's limit at once | Even pacing at 1% would stretch one handshake over minutes. The price is that a steady sender gets three quarters of the limit. |
| Only names of serial ports are opened | A friend's card can carry the address, and opening `/dev/watchdog` restarts a router. |

## The aims at 1 kbit/s are missed

    go test ./cmd/voltmesh -run '^$' -bench OneKbit -benchtime 4x -radio

One run of two real processes on a half-duplex channel with frames of 255 bytes, without the radio's own preamble:

| | Measured | Aim |
|---|---|---|
| An idle link's share of the channel | 3.9% | under 1% |
| Bytes on the air for a letter of 12, until it is `delivered` | 1,211 | under 600 |

Each letter took 9.7 s. The first after a cold start took about two minutes, which was not traced.
Two pings of 29 bytes every 12 s are the 3.9%, so 1% needs them about 50 s apart. In a pair, each end is also the other's only keeper, so all copies cross the radio too.
