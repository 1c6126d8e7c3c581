# Refusals with no overload, and what is still late on thin cuts

All figures are from the simulator, one run each, unless they say otherwise. [allowances.md](allowances.md) has the design.

## Refusals that were fixed

| Where it showed | Cause | Change |
|---|---|---|
| Search seeds 30001863, 30036097, 30048311, 30063889 and 30064919 | After 1,000 crowded samples a link empties itself to measure its delay. With no nominal rate, only a bare acknowledgement counted, and a keeper replies to every copy. So the link sent one parcel a round trip for good: 50 kB/s of 10 Mbit/s. | Any answer to a lone parcel ends the wait. All five pass. |
| Search seed 30018812 | Small letters behind a large one were each counted at the size of the offer, so four short notes and one of 502 bytes were not light. | They count at their own sizes. It passes. |
| The audit's batches, seed 50923, on real processes | 64 KiB was refused behind 1.3 KB on an idle path. Only an empty queue always took a large letter. Going by its `Retry-After`, the room came from a share that a flood had left. | Under 2,700 bytes ahead of it will do. A unit test has the case, and the audit was not run again. |

Ending the link's other reason to empty itself, a window that has shrunk, in the same way made five nodes on one slow channel late. It was left as it was.

## Traced, and not fixed

| Where | Cause | Where to begin |
|---|---|---|
| Other mail beside a throng, on 4 of 12 seeds of that test (2, 4, 5 and 9), takes 3 to 6 s | In seed 2, once the only bridge is full, the gateway sends letters to its own leaves, which send them back. The leaves evidently still have the voltages from before the bridge's price. A letter then needs several timeouts. | A node whose only current comes from one friend should offer that friend nothing. |
| Survey 61002 at 300 nodes, 6 violations | A town behind 14 kbit/s comes back. For 45 s its bridge has up to 250 signals queued. Of 175 directory packets there, all for one landmark, only 70 had different subjects: it asks a further landmark at each try, and all answer. | Space the tries by the way's limit. See the next section too. |
| Survey 61019 at 300, 13 | Registrations take 25 to 35 s of three bridges of 10 kbit/s, which are busy for about 70 s in all. Only these totals were looked at. | Let them yield to a backlog. |
| Survey 9026 at 300, 155 | A leaf's link of 14 kbit/s carries 129 s of keepers' copies and 83 s of bodies. Answers to look-ups take 79 s of the way back. | A keeper that is also the first hop gets each body twice. |
| Survey 61012 at 300, 24 | An outage strands a flood of 16 KB letters. Two of the town's three bridges are then full of bodies for 570 s, and that of 20 kbit/s, which is 8% of the cut, is not. The examples arrive in the last 15 s. | Probably as for seed 90. |
| Survey 90 at 100, 132 | Cables of 10 and 20 kbit/s with 110 ms are both cut to the longest length of 40 nepers. That hides both their rates and any price, so the slower is busy for 162 s. | Lengths that grow more slowly near the longest, and so keep their order. |
| Survey 62 at 100 is called undrained | An outage strands about 1,100 letters of 16 KB, which are four hours of the bridge of 10 kbit/s. It is the busiest link, but senders take turns piece by piece, so no letter ends within the survey's 330 s. | Let a relay's backlog lane finish one letter before it begins others. |
| A shelter's flood on coast 39, 111 | The examples are refusals, and not late letters. A sender with links of 250 kbit/s goes by the load of its strongest way alone, where the checker adds up a whole cut. | Let a limit allow for the node's other currents. |
| Search seed 30093616 | Mail for a friend on 10 Mbit/s is refused by the limit of a link of 14 kbit/s that leads elsewhere. It looks as if one body strayed there, and the notice's limit outlived it. | End a notice's limit when later bodies are answered with no mark. |

Survey 9086 at 300 nodes now passes. Seeds 9027 (6) and 61001 (785) were not traced further. In the first, a bridge of 10 kbit/s is busy for 149 s of 171.

## Tried, and not kept

A flag on the answer to a seek let a relay hold one for each seeker and name, whoever gave it. It helps a little, but did not reduce the violations enough for a change of the wire.

| Without, with | p99, s | Violations |
|---|---|---|
| 61002, whose look-ups went from 26 s of the bridge to 18 | 20.3, 18.8 | 6, 26 |
| 61019 | 5.6, 7.5 | 13, 7 |
| 9027 | 34.6, 29.9 | 6, 6 |
| 90 at 100 nodes | 14.7, 48.2 | 132, 123 |
| 71001 to 71014 at 150 nodes, with no flood | 3 better and 1 worse, by 7 to 10% | 0, 0 |

The runs without it of 61019, 9027 and 90 also lacked the first two fixes above.

## After asking first

[KB37](bugs/kb37-prices-of-long-cables.md) and [KB38](bugs/kb38-look-ups-on-a-thin-bridge.md) mend the throng, the idle twin of seed 90 and the look-ups of 61002. The flag on a seek's answer turned out not to be needed.

| Violations | Before | After |
|---|---|---|
| 90 at 100 nodes, which had 132 at 843aa44 | 236 | 114 |
| 77002 at 100, which had 7 | 11 | 10 |
| 61002 at 300, which had 6 | 45 | 33, but from 4 to 61 on the way there |
| 80 seeds from 43000 at 100 nodes | 1,742, in 8 seeds that fail | 2,185, in 6 |
| 150 seeds from 88000 at 60 nodes | 11,380, in 18 | 9,965, in 17 |

A flood's count moves by hundreds with any change of timing. The gain is therefore small, and 43007, 43032, 43039, 88013 and 88147 ended clearly worse.

A question and its answer still cost a thin bridge about 100 bytes a letter, and a second wait in its queue. So fewer letters arrive within 2 s than at 843aa44: 95% and not 98%, on the seeds from 43000.

| Still failing | What was seen |
|---|---|
| 43039 | A crowd's backlog drains through a bridge of 10 kbit/s, while the other side of the ring has room. It is too much longer for a price. |
| 43037 | Two leaves on 11 and 13 kbit/s. At one, copies take 303 kB and bodies 206. |
| 43032 | Senders go by the load of their strongest way alone. |
| 121 with no weather, 77006 | These refusals are not by a link's load, as was thought. In 121 they are by the destination's share, and in 77006 by the one path's measured rate of 55 kB/s. |
| The search's `fitful link`, such as 47100195 | A longest letter needs 52 s of a link of 12 kbit/s, which is never up for 38. Nine such seeds were late at 843aa44 too. |

## After keeping twin bridges busy

[That fix](bugs/kb35-twin-bridges-idle-by-turns.md) and [the one for seed 62](bugs/kb36-pieces-that-wait-ten-minutes.md) were then tried on new seeds: the 44 floods among 120 seeds from 97000, at 60 nodes.
Before, 13 failed with 5,000 violations. Now 8 fail with 981, and control traffic is 8% higher. The later build has other changes too. Those eight were not traced.

| Still failing | Violations before, and now | What was seen |
|---|---|---|
| 43000 | 5, 20 | Both bridges into the flooded town are 97 to 100% full, and adverts take up to a tenth. Stranded mail that passes through it is late. It drains in 70 s, and not 139. |
| 43007 | 120, 24 | The late letters that were looked at are all of the furthest town, and come last. The whole drains in 1,329 s, and not 2,613. |
| 88013 | 539, 62 | The twins are 90% and 100% full, where the checker's queue has all of both. |
| 43039 | 1,079, 667 | The bridge of 10 kbit/s is full throughout. A thin cable makes up 20 nepers of sag, so towns further round the ring feel no price. |
| 43037 | 154, 129 | Two leaves' links of 11 and 13 kbit/s are 100% full, and copies take 49 to 63%. The bytes need that time, and the checker counts no copies. |
| 43071 | 410, 0 | It is only loud, probably from the pieces of failed letters, as in seed 62. |
| 43032 | 1,149, 1,418 | Many of the senders' links are full, with copies as about half or more. Others have room, and a sender's allowance is for all of its loaded ways together. |
| 121, 88027 | 378 and about 3,700, as before | In 121, 1,290 letters of 200 bytes come each second, which is 2,060 kbit/s. The name's copies fill two links of 250 to 96%. |
| 77002 | 10, 8 | The refusals are at bridges of 81 kbit/s that are offered about 110. The checker does not try that cut. |
| 77006 | 2,824 refusals | One stream gets about 430 letters a second, of 1,180 offered. The rest would have waited about 30 s. |
| 61002 at 300 | 46 | Answers wait up to 30 s on the way into the town, with about a quarter of its bridge. The way out idles for them. |

**Tried, and not kept.**

- An allowance that counts only ways with at least that load took 43032 from 1,278 to 850, but of 59 floods 16 failed and not 15.
- Signals with twice their weight at a link, and upkeep with half, took 61002 from 46 to 1, 61019 from 1 to none and 9027 from 78 to 33. But 15 of 59 floods failed either way,
  and search seed 2032597 became 0.4 s late. It passes with the signals' weight alone, which is where to begin.

## Why 43000 and 43032 got worse

Both turned at c5145d1, which keeps twin bridges busy and mends seed 62. It stays: it ended a backlog that never drained, and halves the long drains.
Taken alone it made more new seeds fail, but with the later changes fewer do than before it.

| Violations | Before c5145d1 | At it | At ba41c53 |
|---|---|---|---|
| 43000, and its drain | 5, 139 s | 20, 68 s | 1, 69 s |
| 43032 | 1,149 | 1,534 | 1,418 |
| 60 seeds from 120000 at 60 nodes | 38, in 3 seeds | 115, in 6 | 3, in 2 |

43032 is still worse than it was. Which part of that commit does it was not traced.
