# Serial radios

A packet is one KISS frame, and a radio is one endpoint for all friends on its channel.

| Choice | Why |
|---|---|
| No address or AX.25 header | That would add 16 bytes to an acknowledgement of 28. A frame for another node fails its tag, as a stray UDP packet does. direwolf 1.6 passes such frames. |
| A packet past the limit on airtime is dropped | A queue would hold it for minutes, while the link sends it again. At most 20 s wait in the radio. |
| A quarter of the hour's limit at once | Even pacing at 1% would stretch one handshake over minutes. The price is that a steady sender gets three quarters of the limit. |
| Only names of serial ports are opened | A friend's card can carry the address, and opening `/dev/watchdog` restarts a router. |

## At 1 kbit/s

    go test ./cmd/voltmesh -run '^$' -bench OneKbit -benchtime 4x -radio

Two real processes on a half-duplex channel with frames of 255 bytes, without the radio's own preamble. Each column is one run.

| | At first | Now | Aim |
|---|---|---|---|
| An idle link's share of the channel | 3.9% | 0.62% | under 1% |
| Bytes on the air for a letter of 12, until it is `delivered` | 1,211 | 862 | under 600: **missed** |
| Its time, s | 9.7 | 7.5 | |
| The first after a cold start, s | about 120 | 36 | |

**The cause.** A list of every frame in the simulator showed timers that suit a wire. A dial takes 0.7 s on the air and went every 0.3 s, and each was answered.
A pair needed over 40 s to work that queue off, and three nodes never did. Later, each timeout ran out while the friend's frame held the channel, and cost a ping or a resend.

**The rule.** A transport states a radio's rate, and each timer has a floor in *exchanges*, the time of a ping and its answer (`link/exchange.go`).
It does not go by `kbit_s`, since a NAT or a proxy would forget a link that is silent for a minute, and a spare radio must not slow the dials of a wire. Renewing keys costs no packet, an idle field has no tick, and the directory's hellos take about 0.1%, so those are unchanged.

These are medians of 20 seeds in the simulator, half of them with a loss of 5%. They count 12 bytes of preamble a frame, and a client that acknowledges. Times are to the inbox, in seconds.

| 1 kbit/s | Idle, % | Bytes a letter | Cold start: 2 nodes | 3, all friends | After a cut | After a restart | Round a link that died idle |
|---|---|---|---|---|---|---|---|
| Before | 7.1 | 1,719 | 248 | over 600 | 178 | 217 | over 600 |
| After | 1.0 | 1,110 | 49 | 170 | 34 | 43 | 89 |
| Without: pings 115 exchanges apart | 6.3 | 1,178 | 49 | 175 | 34 | 43 | 131 |
| Without: dials 8 apart | 1.0 | 1,082 | 178 | over 600 | 45 | 138 | over 600 |
| Without: timeouts 4 longer | 1.2 | 1,513 | 54 | 236 | 33 | 52 | 98 |
| Without: a parcel waits an eighth for company, and fills one frame | 1.0 | 1,254 | 43 | 172 | 36 | 54 | 105 |
| Without: an idle ping resets the timeout | 1.0 | 1,115 | 49 | 170 | 33 | 42 | 94 |
| 2.4 kbit/s, before; after | 3.2; 0.9 | 1,657; 1,227 | 40; 11 | 275; 46 | 22; 14 | 34; 18 | 20; 23 |
| 9.6 kbit/s, before; after | 1.9; 1.0 | 2,245; 1,363 | 4; 3 | 13; 9 | 4; 3 | 4; 5 | 2; 2 |

A letter's bytes include the pings of the next 15 s. A parcel that fills the wire now asks for its answer, where a ping used to follow it. That saves 280 bytes.

**Dead links.** Mail finds a dead link itself, and a friend that restarts dials, so neither waits for a ping. The price shows at 2.4 kbit/s, where the way round takes 23 s against 12 with the old pings.
It took over 30 s in 5 of the 20 seeds, against 3 with the old pings and 6 before all this. Rare pings also left the timeout at tens of seconds long after a start's queue. Without the reset, 10 seeds were late.

**The 30 s are missed at 1 kbit/s,** as they were before. They carry 3,750 bytes. The handshake takes 400 and the letter 1,100, but keepers' sessions, the directory's news, a look-up and certificates bring a restart to about 5,400.
That is no hard limit: on so thin a network every node is a landmark, and its upkeep crosses before the mail. At 2.4 kbit/s no seed was late after a cut or a restart, from 15 of 20 after a restart.

**A cold start of 12 s** on faster channels is the election. A new node's field does not cross a slow link, so mail for a stranger needs a landmark. The first serves after 1 s, 0.4 s for each of about 19 doublings of its rank, and 2 s for being thin. That is unchanged.

**Tried, and not kept.** Answers that wait half a frame for company, and shorter timeouts after the first miss, changed nothing beyond the noise.

## Why not 600 bytes

In a pair, each end is also the other's only keeper. With no client acknowledging, a letter is 10 frames:

| | Bytes |
|---|---|
| The link's header, frame and tag, 10 times | 285 |
| Copies of the letter, its era, the entry and the outcome | 72, 53, 82, 65 |
| Their four replies | 52 |
| The question and its answer | 85 |
| The request with the body | 74 |
| Its acknowledgement, and the verdict | 33, 46 |

That is 847. Each frame but the acknowledgement waits for the one before, so no more can share. By reasoning, not asking first would save about 210, no seal between neighbours 55 more, and no early acknowledgement 15.
Only all three reach 600. The first gives up what asking first protects, and the second is a second format for mail. `ask_first = false` changes nothing here (955 bytes against 956, with a client).
