# A misjudged uplink held mail up for minutes (F174)

**Found by** testers of 0.7, on real processes. Figures are simulated unless called real. [The decision](../measured-rates.md) has what else was tried.

| It showed as | Cause | Fix | Before; after |
|---|---|---|---|
| One TCP upload in the house stopped a photo and all later mail. | Any queue of over 0.6 s on all links shrank their shared window to one parcel, whoever had made it. | The uplink is timed by how far it spreads packets that went in together. The window keeps what that rate carries in 100 ms, and such an uplink is not taken for a narrow one. | Real: no answer in 60 s; the photo in 8 s, a text in 4. Simulated at 4 Mbit/s: 180 s or more; 15 to 23 |
| A satellite uplink stayed narrow after rain. | Pacing ended only if a whole round trip was shorter than half a packet's time. | The link's delay is left out. Packets that cross early make the pace rush up, and one that is late takes the rush back. | A photo at a round trip of 0.6 s: up to 87 s; up to 12. At 1.2 s it needs 24 s with no rain, and can take over 30 after it |
| Twelve friends behind 8 kbit/s made letters late in their first minutes. | The pace took no account of a queue that already stood in the modem, and drained it by an eighth. One packet that a shaper let through ended the pacing. Delays that were measured in that queue made the rate up to four times too low. | Each answer shows when the bytes behind it will have left, and parcels wait for that. The rate is timed without the links' delays. | Late letters of 1,728, on six shapes: 36; 3 |

**Tests.** `uplinks_test.go` in `internal/node`, and the testers' three scripts.

**Cost.** The first photo after a narrow spell takes up to 5 s more on a short link, where one quick ping used to end the pacing. An idle node keeps its rare pings until it has sent that much, or for an hour.

**Left.** The uplink of twelve friends is still full for its first two minutes or so. That is the start itself: about 100 kB of sessions, records and pages, which need 100 s at 8 kbit/s. Mail now passes it.
Beside an upload a node takes a tenth of a second's worth in each round trip. With a queue of 1 s on 512 kbit/s, a photo and its two copies take 45 to 85 s, and a text 3 s.
