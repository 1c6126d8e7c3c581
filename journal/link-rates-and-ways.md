# A link's true rate, and its way

Five faults of other networks were reproduced on real processes: jitter, a round trip of 20 s, a lossy address beside a sound one, a stuck
NAT entry and a shared channel. Figures are from modelled wires unless marked real.

## One estimator of the delivery rate was not built

A window of twice the best delivered rate times the least round trip collapses under jitter, once the usual round trip is over twice the least.
Pacing at the delivered rate collapses at a loss of a half, which the promises cover. That was reasoned, and not run. So the window stayed, and
both of its signals got a baseline: a queue is delay beyond that of packets sent alone, and congestion is loss that slowing down removes.

**Jitter.** The baseline is the mean and deviation of lone packets. A link whose window has shrunk empties itself to measure it again, at most once
in 16 round trips if that confirms a queue. Once in 64 gave 4 points more of the rate, but then 85 of 300 parcels crossed in 30 s after a delay had tripled.
Adding the timeout's deviation to the baseline did not help. Real: 1.8 MB take 13 and 23 s under jitter, against 20 and 22 s at its longest delay.

**A provider that drops the excess.** Four versions failed first:

| Version | Failure |
|---|---|
| The usual loss is learnt from every round | It crept up on the provider's own drops, to 6 to 10 packets a parcel. |
| A reordered packet counts as lost | A limit of 27 kbit/s on a wire with no loss. |
| The limit is the delivered rate over the usual share that arrives | Each trial started too high, failed, and raised the usual loss further. |
| Rounds are counted in packets alone | Loss that ended during a trial left a link at 16 kbit/s for a minute (search seed 494: 8 of 30 runs, now 0). |

**Both ways at once.** This is the mean share of the wire's capacity that 400 parcels get, over 48 wires of 16 to 2,000 kbit/s, 1 to 200 ms and a loss of 0 to 0.4.

| | No rate, one way | No rate, both ways | Rate set, one way | Rate set, both ways |
|---|---|---|---|---|
| 245135b | 68 | 59 | 87 | 81 |
| Answers ride, and wait for a full wire | 70 | **45** | 89 | 88 |
| Only answers to short parcels wait | 70 | 50 | 89 | 88 |
| An end with no rate dates its frames | 70 | 59 | 89 | 88 |
| A steady wire bears a shorter queue | 69 | 59 | 89 | 88 |

No test had seen the 45. With no rate, long links gained and short slow ones lost: 64 kbit/s at 200 ms went from 42 to about 80 one way, and 16 kbit/s at 1 ms
from 92 to about 72 both ways. A rate that is set is still worth 20 to 30 points, so pacing by a measured rate has room left. With a rate that is 80 times too high,
over a tenth of the packets still overflow on 3 of 20 delays.

## A shared channel

Five nodes share 5.5 kbit/s. Each row adds to the last, and gives the mean time for a round of four letters, on 8 to 30 seeds.

| Change | Seconds |
|---|---|
| Pace a slow wire by its measured rate | 20.6, from 23.7 |
| Send a short parcel again without a ping first, after its whole timeout | 19.1 |
| Ping less often | 18.0 |
| Answers wait 0.4 s for company (0.1 s gave 15.8, and 1 s gave 14.9) | 14.6 |
| Not kept: space packets more as loss grows | 14.1 |

The channel is then full of mail's own bytes, and the first round, which has the look-ups, is close to the 30 s. Real: the slowest letter took 13 and 17 s in
two runs, and just over 30 s in a third.

**A deadlock.** A parcel that a gap showed lost had no timer left, but still filled the shared window. A hub on such a channel then sent nothing for
minutes, on one seed in sixteen. A lost parcel now leaves the window, and a full window with no timer running sends a ping.

## Ways

A bad link pings its friend's other addresses. That needs no new state: each end follows the newest packet that it hears, and the sound way
delivers more of them. A second port is opened only by dials that keep failing, so friends and firewalls go on seeing the usual one. It is the
daemon's, since only it has sockets.

A flapping link was kept out until it had been good for 10 s, so one that failed for a second in every nine was never used. It now stays in, counts
as long, and gets the patience for its usual outage.

A round trip of 20 s outlasted the patience of a session that had never been measured. Real: a first letter now takes 110 s, and the status names the cause.

## The counter

The shared window counted bytes in an `int`, so a 32-bit node stopped after 2 GiB. Real, built for 386: all 16,000 letters of 64 KiB now arrive.
