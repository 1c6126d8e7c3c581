# What limits the coast, and what its control bytes were

Figures are from the simulator with `voltmesh-lab ramp`, one run each, on the coast of 1,000 with seed 76004. Other parts changed between the rows, and two like runs differ by 200 ms and by half of their control bytes.

## The ceiling

A concurrent-flow bound, with 170 bytes beside each body and 110 back, gives load 97 to 101 for this coast. Seeds 9, 21, 76005 and 76006 give 97, 272, 82 and 160. So no routing holds 90 on every coast.
Here the cut is a few radios between two towns.

## Three causes

| Cause | How it showed | Change |
|---|---|---|
| Fields widened for nothing. | Of 335,000 changes of voltage, only 55,000 were of the sag alone. 538 steps of widening were each told at once. | Only a body that has waited 0.2 s asks for one, and a step of 3 nepers goes with the ticks. |
| Links with room went on heating. | Bridges at 65% had 6 to 8 nepers, as much as the one at 100%. | A warm link heats only above 80%. |
| A full link heated slowly. | It needed 7 nepers, and had a queue of 0.4 s for the 3 s that those took. A letter crosses that queue up to three times. | A queue beyond 0.12 s adds 20 nepers for each second of it, in steps of a sixth of a second. |

Turns also gave the whole of a queue to the few senders that write most: one waited 2.5 s in a queue of about 0.2 s. A short queue of many flows now goes in order, which took 100 to 200 ms off p99.

| p99 in ms; control in B/s | Load 69, at once | 77 | 86 |
|---|---|---|---|
| Before | 1,149; 253 | 1,176; 271 | 1,406; 485 |
| Short queues in order, and less widening | 1,390; 145 | 956; 234 | 1,411; 374 |
| That, and a full link heats five times as fast (not kept) | 1,223; 146 | 1,066; 336 | 1,327; 613 |
| Or signals get four times the weight, and questions stay signals (not kept) | 1,341; 160 | 1,507; 323 | 1,977; 612 |
| Or the queue's price, in short steps | 856; 229 | 831; 119 | 1,160; 488 |
| And warm links rest higher, and widening waits for ticks | 908; 184 | 759; 98 | 780; 106 |
| That, with turns in short queues | 1,013; 150 | 884; 76 | 890; 89 |

A higher resting use left a lone hot link over 80% full, and was unsteady at load 89. The band in which heat stands still took its place.
The queue's price hides some of the demand, so a cold link that is full now heats faster.

## Results

| | Before | After | Target |
|---|---|---|---|
| Load held, as it rises from 48 to 108 in 24 s | 80 | 88.7 | 90 |
| Control there, B/s | 435 | 206, and 141 at load 80 | 150 |
| Load 70 at once: p99 of the first window, ms | 1,149 | 770 | 1,000 |
| The same on seed 76005, which was not used in tuning | 822 | **1,009**, and 931 over 6 s | |
| Load 40, seed 73003: p99; control | 574; 58 | 531; 46 | |
| A hurricane of 1,000: p99 | 426 | 427 | |
| One stream on four bridges, letters a second | 268, 269, 261 | 268, 253, 261 | |

The second stream holds 253 or 269 with other dice, and held 253 with both before. In the last window that the coast holds, the fullest links are those of one zealous sender, half of them copies.

Three clinics with 4,750 to 5,750 kbit/s of radios hold 893, 896 and 976 letters a second. Their ceilings were not worked out. Those of [three like them](a-body-crosses-once.md) were about 800.
That entry and [splitting.md](splitting.md#on-real-processes) have the runs on real processes, with a node killed at the peak. They were not repeated with these prices.
