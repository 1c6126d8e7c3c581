# When the processor is what runs short

The simulator at first gave work no time, so it showed none of this. Figures are from real processes unless marked, one run each.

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

## Reproducing it on three cores

Two stand-ins failed in the same way. Both ran `harborline.py --weather hurricane --seconds 120`.

- **Real:** 600 processes and the lab under `taskset` on 3 cores of an AMD EPYC, seed 41. The cold start never settled, and 101
  landmarks were left for an aim of 37. After the mass restart almost nothing was read for a minute. The lab's relay, which
  shares the cores, was up to 10 s late.
- **Simulated:** 5,000 nodes with `--nodes-per-core 150`, seed 11. Without the model that run sends 88 million adverts, and passes.

Counting packets by kind every 4 s showed what each run was busy with. The steps add up:

| Step | Real: violations | False link deaths | Simulated: violations | Adverts, millions | Slowest resume, s |
|---|---|---|---|---|---|
| At first | 3,213 | 3,776 | 6,390 | 799 | never |
| Late answers are remembered for 20 s, not 3; pings slow down; a late knock starts no new session; links tire | 52 | | | | |
| The window and prices allow for lag; the directory waits longer | 162 | 162 | 21 | 103 | 42 |
| Longer timeouts under lag; no longer delay is believed for most links at once | 263 | 1,641 | | | |
| Registration at leisure | | | 46 | 100 | 42 |
| **A late node sends ahead** | 466 | 1,990 | 6 | 86 | 34 |
| **A witness before a link is given up** | 0 | 9 | | | |
| Landmarks retire later | | | 0 | 97 | 26 |
| **Keepers get longer under lag** | 0 | 20 | | | |

The real runs vary much from one to the next, so only the large steps mean anything. In the last, `on_time` was 0.97 and the slowest
resume 13 s, against 0.89 to 0.91 and 21 to 30 s in two runs before it.

What fed on itself:

1. **A link carried one packet a turn.** The pacer let a node send 2 ms ahead. One that got the processor every 15 ms used an eighth
   of a thin link. Queues of 1,500 packets then stood for 40 s on a town's bridges, and raised prices, whose adverts took the processor.
   The first fix made up for only every other turn, which a unit test found.
2. **The first second of a stall killed links.** A node learned of a stall only from a late answer, and by then it had given up three
   or four links. The repairs and the new keepers' copies prolonged the stall.
3. **No answer over 3 s late counted,** so once round trips were that long, no link could come back, and all went on pinging.
4. **Keepers were replaced** after about 0.3 s of silence. In the 4 s after the heal a node sent 34 to 40 packets for keepers, where 5
   is usual. With the lag added to their patience it sent 7 to 17.

Wrong guesses, in the simulator at 2,000 nodes:

| Guess | Result |
|---|---|
| Adverts that wait longer will do | A tired link's gap of 120 ms took a hurricane from 8.5 million packets to 7.4, and 250 ms to 6.7. That alone cured nothing. On Aachen it sent more bodies round stale fields, so the gap is 100 ms. |
| A dead landmark's 16 adverts a link can be saved by a smaller allowance | 8 nepers saved 13% of the adverts and no packets. Left at 16. |
| A friend who is much higher need not be told | 6% of the adverts and no packets. Not kept. |

Acknowledgements that wait for a packet going the other way were not built. A node that is behind already answers several at once.
The election now waits while its estimate still grows. Its share in the cure was not measured apart: the crowded simulation used to end
with 242 landmarks, for an aim of 106, and now starts with 111 and ends with 133.

New seeds, with nearly all of the changes:

| Run | Violations | Slowest resume, s |
|---|---|---|
| Simulated, 10,000 nodes at 100 a core, seed 12 | 0 | 21 |
| 600 processes on 3 cores, seed 42 | 0 | 20 |
| The same, seed 43, two versions | **1** `late_resume`, by 0.1 s; and 0 | 30; 28 |
| The same, seed 44, twice | **30** and **107** | 41; 49 |
| The same, while two more such runs shared the machine | **987** | 79 |
| Seed 44 on 5 cores | 0 | 12 |
| Seed 44 on 5 cores, before all of these changes | 0 | 16 |

**So 200 processes a core is still too many.** On seeds 43 and 44 the cores stay full for 30 to 45 s after the restart. The runs that
were alone then recovered by themselves.

Links that come up under lag measure twice their length, and shrink to it over half a minute. Each step moves fields, and fields that
were sized meanwhile are too wide. That is not fixed. Believing a halved delay at once, whatever the lag, gave 592 and 738 violations
beside the 987, which is within the noise of such runs. It was not kept.

## Two rounds of the audit at once

Two rounds of seed 4127 shared the same cores and disk by mistake, and had 10,590 and 11,845 findings. Their median 202 took 1 to 5 s.

Playing the round on four to six cores, with each commit logged, showed that the disk was as short as the processors. In one sample a third of the nodes'
threads that wanted to run were waiting in the kernel's write throttle, at about 11,000 writes a second. A small commit took 0.2 to 0.4 s, and a hub's up to 2.6 s.
A message needs four syncs in turn, and each may wait for one that has begun.

| Finding | Counts | Cause |
|---|---|---|
| Too few copies | 408, 92 | [Slow keepers were dropped](keepers.md#when-every-friend-is-slow). Fixed. |
| No answer to an offer in 60 s | 2, 0 | Keepers were replaced for ever, by the same fault. |
| 503 for the inbox, up to 33 s after a pause | 0, 26 | One node, whose inbox and offers both waited 24 s for a keeper. Probably the same fault. |
| Late mail, the flood's included | 8,496, 10,089 | Mostly slow syncs. New keepers' copies added to them. |
| `unconfirmed` settled late | 866, 1,023 | The same. |
| An outcome over 2 s after the deadline | 805, 602 | It waits 1 s for the keepers, and then for the node's own disk. The median was 0.5 s late. |
| 429 for a congested path | 12, 9 | The refusal of mail that did not drain. |
| `/v1/sent` ahead of `/v1/outcomes` | 1, 0 | A recovered letter was called `unconfirmed` before that was synced. Only one that was due before the boot needs that. |
| The full inbox was not reached | 0, 2 | The probe has 100 s to send 128 MiB. |

The two other findings were wrong answers after lost disks ([promise-check.md](promise-check.md)).

Links were not at fault: `hubs` lost 167 to 178 and `grid` 150 to 154, whether the mean sync took 25 or 150 ms. Senders' resends were not counted.

Other work shared the disk, so alternate runs mostly measured that. Whole rounds on five cores had 1,397, 1,519 and 384 findings before
the fix, and 73, 394 and 868 after it. So both versions played `hubs`, `ring` and `grid` at the same time, on the same cores:

| Cores | Mean sync in `hubs`, ms | Too few copies | Keepers dropped as quiet | All findings |
|---|---|---|---|---|
| 4 | 115 | 29 → 0 | 190 → 67 | 1,700 → 1,396 |
| 5 | 78 | 0 → 0 | 104 → 53 | 424 → 331 |
| 5 | 33 | 0 → 0 | 57 → 48 | 30 → 50 |

**Overload still fails a round, by lateness.** Fewer or smaller commits would be the cure, and were not tried.
