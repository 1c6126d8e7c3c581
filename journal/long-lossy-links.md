# Short parcels go twice on a long link that loses packets

**Problem.** `one_way_address_stops_a_lossy_link` failed now and then. Two friends fall back to a satellite of 300 ms that loses 40% each way, and each text must be `delivered` within 30 s.

**Wrong guess.** The change of address was suspected. In twelve traced pairs of real processes it took 2 to 6 s. But the median text then took 9 s, and the slowest of each pair 12 to 27 s, also in the middle of a run.
A text needs about eight crossings in series, and each loss adds a round trip or more.

| Simulated: 200 seeds of 40 texts, from the offer to `delivered`, in s | Loss | Median | p99 | Slowest |
|---|---|---|---|---|
| Before | 40% | 7.5 | 14.5 | 25.8 |
| Twice, while the meter calls the link lossy | 40% | 5.2 | 12.5 | 26.8 |
| **Twice, for 16 round trips after a miss** | 40% | 4.4 | 7.6 | 14.9 |
| Before; the meter; after a miss | 48% | 9.4; 5.5; 5.0 | 18.3; 14.7; 9.2 | 33.7; 33.7; 28.1 |
| Before; the meter; after a miss | 20% | 4.8; 4.8; 3.1 | 8.3; 8.3; 5.7 | 14.4; 14.4; 12.7 |

The meter remembers 200 round trips, so it left the first texts of a storm as slow as before.

**What failed.** At first the rule also doubled on a shared channel of 5.5 kbit/s whose rate nobody had stated, and mail was late there. Asking for gaps in the friend's packet numbers did not help, since a full queue drops packets too.
So a link doubles only while its round trips show no queue.

**Cost.** Such a link sends up to twice the packets while it is nearly idle. Radios, slow wires and links with a round trip under 200 ms send no more than before.
At 20 ms and 40%, the meter's rule took the median from 0.62 to 0.35 s and left the slowest at 3.3 s. That was not kept, since it would add packets to every fading radio of the coast.

## A round trip belongs to one way

The script still failed in 2 of 16 runs on busy processors, with texts of 32 and 47 s. The simulation above has one address, and so did not show why.

**Cause.** A trace of each packet showed ends that had been on the satellite for a minute with a base of 20 or 310 ms, where 600 was right. The first is the radio's. The second is that of a packet which went by one way while its answer took the other.
The missing time passed for a slow wire and a queue, so nothing went twice, and long parcels waited for proof of their loss. A longer base is believed only from packets with none ahead of them, and that link was then never empty.

**Fix.** Once the address has changed, the first round trip that is all on the new way replaces a base that is clearly shorter. And a link that has just moved pings as a new one does. It used to try once in 3 s, as if the old address's silence went on.

| Real processes: the slowest of a pair's 40 texts, in s | Pairs | Median | Worst |
|---|---|---|---|
| Before | 64 | 15.7 | 47.0 |
| With the new base | 48 | 11.4 | 19.6 |
| **With the pings too** | 96 | 9.3 | 19.4 |

In 3,000 simulated cuts, the pings alone took the time until both ends were up from 3.7 to 2.3 s at the median, and from 12.2 to 7.9 s at p99.
