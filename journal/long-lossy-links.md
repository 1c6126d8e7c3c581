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
