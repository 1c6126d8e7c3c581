# A slow wire taken for a lossy one

A link was set to 10,000 kbit/s, and its wire fell to 16 while both ends were busy. Some answers still came, so it was never given up, and only that made a link doubt its rate.
The buffer's overflow graded it as poor, and a poor link resends every 80 ms. At worst 15,477 packets overflowed for 240 parcels.

| Rule | Bad runs of 48, simulated at 8 to 64 kbit/s |
|---|---|
| None | 22 |
| A poor link doubts its rate on a very late answer | 22 |
| And is not hasty once its wire is measured as far slower | 14 |
| **The same, for any link that is not sound** | 1 |
| The same, for any answer that missed its timer | 3 |

A run is bad if a tenth of its parcels are late, or more packets overflow than it has parcels. The one that is left delivers all in time, with 1,072 overflows.
`TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` therefore bounds the mean overflow, now 0.3 to 0.7 for each parcel.
