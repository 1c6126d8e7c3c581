# What a repair costs

Three questions that no report key answers. All figures are from the simulator at commit ce3b929, on a reference coast of 10,000
nodes and 45,929 links, driven through `sim.Network` by a temporary program.

| Target | Measured | |
|---|---|---|
| One cut makes at most 100 nodes speak at the median | 22.5 | Met |
| And 2% of them on average | 1.3% (130 nodes) | Met |
| Control takes at most 10% of a 250 kbit/s link in any 10 s of a storm | 13.3% | **Missed,** on 11 of 57,916 directions |

## One cut link

The network settled and then ran for 120 s with no traffic. 300 links, drawn at random, were cut one after another, 8 s apart, and
none was restored. A node spoke if its `AdvertsSent` grew in those 8 s. After each, the first end was checked to have given the link up.

| Links | Cuts | Median | Mean | 90th percentile | Most | Adverts, median | Adverts, mean |
|---|---|---|---|---|---|---|---|
| All | 300 | 22.5 | 130 | 329 | 1,770 | 542 | 3,191 |
| Radio | 280 | 20 | 100 | 285 | 1,299 | 466 | 1,760 |
| Fiber | 17 | 329 | 446 | 1,029 | 1,165 | 7,806 | 16,663 |
| Uplink | 3 | 1,223 | 1,061 | | 1,770 | 51,294 | 60,350 |

Repair is local for the radio links, which are most links. A fiber or an uplink carries many fields far, and its loss is heard by
up to 18% of the nodes.

The count is not exact. Before every tenth cut, 8 s passed with no cut. In 22 of those 30 spells nobody spoke, and the mean was 34
nodes. So some repairs go on after 8 s and are charged to the next cut, or the network has some talk of its own.

A first run began 40 s after settling, when 385 nodes still spoke in a spell with no cut. That inflated its first six cuts, to
165 to 1,301 nodes where the second run has 3 to 172. Its 120 cuts gave a median of 20.5 and a mean of 135.

## Control traffic on thin links

In the storm, the control bytes of each direction of each 250 kbit/s link were read every second for 120 s. They include IP and UDP
headers. The table gives each direction's worst 10 s, of those that start on a whole second.

| Direction | Bytes in 10 s | Share of the rate |
|---|---|---|
| Median | 8,609 | 2.8% |
| 99th percentile | 17,227 | 5.5% |
| Worst at the great cut | 37,942 | 12.1% |
| Worst of all, from 49 s | 41,467 | **13.3%** |

The worst single second took 39%. Of the 11 directions over the target, 6 had their worst window begin in the 10 s from the great cut
at 30 s, and 5 between 40 and 60 s, while nodes were being stopped and started. What those bytes were was not recorded.

Nothing holds control to a share of the rate. A batch of adverts may take 12 ms of airtime, and the next may follow 20 ms later. A
budget of bytes for each link over 10 s would bound them, and would slow the repair on those few links. It was not built.

Since links tire ([overload-of-processors.md](overload-of-processors.md)), the worst direction of a like storm (seed 77) takes 11.6%, and
10 are over the target.

## Stale voltages after a 10% cut

At 30 s the storm cuts 4,592 links at once. The table follows the eligible messages by the second in which they were offered,
counted from the cut, with the instruments of [tail.md](tail.md). A message was *detoured* if a copy was taken back from a dead link,
*stranded* if a copy had no way up at some relay, and *given up* if that lasted 1.5 s, so that its sender had to send it again.

| Second | Messages | Detoured, % | Stranded, % | Given up, % | Over 1 s, % | Over 2 s, % | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|
| -3 | 871 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 218 | 540 |
| -2 | 778 | 0.1 | 0.0 | 0.0 | 0.1 | 0.0 | 233 | 576 |
| -1 | 823 | 10.0 | 0.2 | 0.2 | 5.2 | 0.2 | 229 | 1483 |
| 0 | 781 | 21.1 | 0.5 | 0.5 | 6.5 | 0.8 | 431 | 1563 |
| 1 | 815 | 1.0 | 0.5 | 0.5 | 0.7 | 0.5 | 263 | 855 |
| 2 | 800 | 0.2 | 1.4 | 0.9 | 1.5 | 0.2 | 242 | 1288 |
| 3 | 835 | 0.0 | 0.2 | 0.1 | 0.2 | 0.0 | 228 | 594 |
| 4 | 888 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 243 | 558 |
| 5 | 788 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 235 | 544 |
| 6 | 815 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 225 | 590 |
| 7 | 810 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 224 | 562 |
| 8 | 790 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 233 | 573 |
| 9 | 849 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 221 | 552 |
| 10 | 824 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 225 | 544 |

Stale voltages cost about three seconds. In the first, a fifth of the messages meet a dead link and take another, and the median
doubles. No second has more than 1.4% stranded or 0.8% later than 2 s. From second 4 on, none is stranded or takes over
1 s, until the storm's later faults. Every eligible message arrived, and no packet reached the hop limit.
