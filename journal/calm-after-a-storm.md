# Processors that stay busy after a storm

All figures are from the simulator, one run each. A starved hurricane has 3,000 nodes, 40 on each core, at a strain of 9. Its split heals at 112 s, and its last fault is at 128 s.

## The problem

Half a minute after the last fault, cores were 46 to 66% busy, against about 36% before the storm. They were also 75 to 80% busy for 40 s after the blackout.
Adverts, batches and each sink's own changes were counted by cause for every 5 s. That showed three separate causes, of which the first is cured.

## Narrowing

On seed 1 no landmark retired. About 70 nodes that had widened in the blackout each lowered their fields by 12 nepers at once. Such a fall leaves false
peaks everywhere, and was marked as wanted, so it counted down in 80,000 quick and urgent batches every 5 s. A fall of 2 nepers is less than most hops, and travels with the ticks.

| Seeds 1 and 2 | Load 30 s after the last fault | Packets, millions | p99, ms |
|---|---|---|---|
| The whole fall at once | 64%, 46% | 7.04, 7.13 | 3,821, 3,630 |
| **2 nepers every 10 to 20 s** | 43%, 37% | 6.20, 6.32 | 3,379, 3,302 |

The steps send about as many adverts as the count down did, but in batches that take the place of pings. On a line of 514 nodes they kept the network from being
quiet within 90 s, even at three ticks apart. So a node that holds few fields still narrows at once.

A first margin of 0 in place of 2 nepers was also tried, on five seeds. It sent 6 to 10% fewer adverts and up to 4% fewer packets, with a lower p99 on four, and left the hump as it was.
On seed 5 its worst 10 s was 70 s against 17, so the margin stays.

## Dead landmarks

A node withdraws a field with its last way up, so the wave is as slow as the longest way. Under lag it takes about 20 s, and every link sends batches as fast as it may meanwhile.

| Design | Result |
|---|---|
| Requests for epochs wait 30 times the lag, and repeat after 100 times | 60% fewer requests, but only 2% fewer packets, and a p99 of 3,542 against 3,379. |
| A landmark is withdrawn with any way up that leaves it a neper below its best | On seeds 1, 2 and 5, 3 to 8% fewer packets, a p99 that is 2 to 9% lower, and a busy spell that is 10 to 15 s shorter. The storm is the same. `thin` sends 37% more packets. |
| The same, measured from the level that was last told | `thin` sends 31% more. |
| The second design, only from 10 ms of lag | On seed 5 the worst 10 s falls from 41 s to 14. But `thin` on starved cores goes from a p99 of 1,137 to 2,597, and from 77% busy to 91%. |

None is kept. The last is commit e5d3646. What might work is a withdrawal that says whether the sink itself was lost, so that only those take the shortest way.

## Retiring

Seed 5 was run on to 260 s. A handful of surplus landmarks retire in three humps of 10 s, which begin at 155, 195 and 240 s and reach 55, 73 and 65%. They are 40 s apart, as the wait is.

| Design | Result |
|---|---|
| A further random wait of up to 2 s for each landmark, all of which must be calm | Spikes of 53, 46 and 58%, but few landmarks had gone by the end. This run also had the last design above. |
| The same, with only the last 40 s calm | Three humps of 57, 59 and 59%, and 1% fewer packets. |

Neither is kept. Even one or two landmarks cost a fifth of the processors for 5 s, so spreading only moves the work. The cure would be a withdrawal that says that
nobody waits for it. It would travel with the ticks, once the landmark's members have other anchors.

## Wide fields when the power returns

This was not traced. The real hurricane of 40,000, before the steps, ended with 1,435 fields a node and tables of 717 KiB. So tables must have peaked at about 10,000 rows, and they never shrink.
On seed 1, about 900 widenings follow the blackout, and small fields are told on new links 1.7 million times in the 20 s after the power returns, against 0.3 million in the 15 s after the heal.
The likely cause is the widened fields of the dark towns' survivors. Narrowing in steps leaves such fields wide for longer.

## The beat's debt

Writing a test for the beat showed that its bucket ran into debt without bound while there was no lag. After 30 s of such a spell, the first lag stopped all quick batches for the next 30 s.

## The small test

`go test` runs a hurricane of 240 nodes at a strain of 20, on two seeds. Its p99 is 6.4 and 7.8 s, and 16 and 18 s if nodes take no notice of lag, so the limit is 10 s. Those nodes break no promise at
this size. Two other seeds gave 7.4 and 12.6 s, so the limit is not one for every seed. The coast is too small to show the hump of narrowing, which a test of the directory guards.
