# When the processor is what runs short

The simulator gives work no time, so it showed none of this. All figures are from real processes, one run each.

## A storm that did not end

1,000 processes, seed 103, at fa044db, on a machine that other work took to a load average of 474: 45 late resumes, 172 million
adverts where the other two seeds had 6 to 8 million, and no recovery in 80 s.

The causes were found by reading, and only the first was reproduced:

1. A link's delay was the least of its last 8 round trips. On a busy link those span 0.2 s, so a stall lengthened it, which
   caused adverts, which caused stalls. In the simulator, a minute of jitter made a node send 1,660 adverts, against 256 in its
   cold start. A longer delay must now last 10 s.
2. A node confirmed its anchors only while their voltages were still, and they never were.
3. The refund of allowance could keep a dead field alive ([voltages.md](voltages.md)).

The same seed passed at 37ae2ed, under less load from other work.

## A hurricane that did not end

2,000 processes on four machines of 8 cores, seed 41. The blackout restarts 400 processes at once on two of them.

| Commit | `on_time` | Fields a node | False link deaths | Late resumes | Left pending |
|---|---|---|---|---|---|
| 9e85360 | 0.746 | 613 | 10,098 | 5,000 | 1,662 |
| 87d86ef | 0.923 | 242 | 3,050 | 810 | 0 |

Silent anchors made nodes widen their fields, which took more processor time. The second commit widens only on a report, elects
landmarks in a restarted district, gives links longer when packets are answered late, and spaces adverts out then too. It
recovers, but at 62 processes a core the restart and the heal still take over 30 s. The lab's relay shares those cores, used about
half as much as the nodes, and was 100 ms late on average.

The rule that came of it: **silence must never cause more work.**

## With more machines

At 21 processes a core, three new hurricanes of 2,000 passed. At 40,000 processes and 37 a core, the storm passed and the
hurricane did not: 22,254 late resumes, most of the sampled ones after the heal, and 4.7 billion adverts against 1.5 to 1.7 in the
simulator. It was not traced, and could not be run again within the machines' budget.

Two leads:

- In the storm's cold start, 639 landmarks were elected for an aim of 300. A node that has heard 24 serves after 1.5 s, whatever
  its rank. That is probably too soon when fronts travel slowly, and only a restarted district needs it.
- Prices on the first links to heal move every landmark's field in half of the coast.
