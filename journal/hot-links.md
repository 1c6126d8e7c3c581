# Hot links

Figures are from the simulator, one run each, on the reference coast in churn. Other parts changed between rows.

## The problem

At 40,000 nodes and load 10 (seed 222), 1,495 messages were `late_resume` and one link stayed full. A build that counted each
hot link's bytes by kind and by field found two such links, and a third cause at 3,000 nodes and load 30.

| Where | What filled it |
|---|---|
| 40,000: two radios of 250 kbit/s, each just before a small town's bridge | 49% bodies, 34% look-ups, 14% receipts and no copies. 99% followed small fields, and the busiest name had 7%. The price was 27, and the queue 20 s. |
| 3,000: a town's two bridges | The town offered 53% of their rate by the checker's count. Headers, receipts, look-ups and acknowledgements made that over 100%. |

Each of the two towns had no landmark. So all of its names had anchors across the bridge, their fields caught every packet there, and
all led over the same radio. Small fields ignored prices unless one name had 24 bodies waiting.

Wrong guesses: a famous name's keepers, and a famous name's last hop. Both show up, and neither stayed full. A smaller coast at a
higher load does not show this fault, because there every town has landmarks. **It repeats at 1,858 nodes:** the town and its neighbour
cut out of the large coast, with their traffic, and with the nodes renamed that would be landmarks only in a small network.

## Small fields

| Design | Cut-out: late, p99 in ms, busiest link | Commit |
|---|---|---|
| Only a flooded name's field feels prices | 142, 35,732, 1.00 | |
| Also any field with a tenth of a priced link | Not run. No name had that much. | 73b2b5b, removed in b94ecb9 |
| Every field feels prices, and is told with its sag | 49, 20,809, 1.00 | b94ecb9 |
| **The same, and a field widens when packets pay a price at its rim** | 0, 896, 0.57 | be0d740 |

Sag alone was enough on a coast of 2,000 whose outlying town had no landmark: the busiest link went from 0.91 to 0.56. That was taken
for the cure, and the run at 40,000 showed the same two full links. A field ends just past its anchors, and there it has one way in.

| Everyone floods one shelter (1,000 nodes) | Bodies that arrived, kbit/s |
|---|---|
| Before: heat, and a boost of 14 nepers | 6,906 |
| Sag, with no widening | 4,297 |
| Sag, and packets keep to the anchors where it is deep (83f9a3c, removed in 00e5187) | 3,202 |
| That, with a boost of 12 | 8,202 |
| Sag, and a boost of 12 or of 20 | 9,041 and 9,173 |
| **Sag, and widening in steps** | 8,417 with four steps |

Keeping to the anchors only moved the flood to the anchors' links.

**The cost** is paid where a cut is truly full and widening finds nothing. In a town's flood at 1,000 nodes, fields went from 131 to
about 170 a node, and control traffic from 52 to 126 bytes a second. Widened fields also crossed the bridge, so that their names
counted as near and skipped the senders' turns. The bridges were then 83% useful in place of 96%, until a sag of 6 nepers ruled that out.

## Bridges

A receipt has 139 bytes, and its parcel and acknowledgement about 120 more. Packets that wait together now cross together, and a priced
link waits up to 12 ms for company. Prices had also counted only the relay's own bytes, so a full link read as 78%.

| 3,000 nodes, load 30, seed 71 | Late | Within 2 s | Busiest link |
|---|---|---|---|
| Before | 4,686 | 0.950 | 0.94 |
| Bundles, prices by the bytes on the wire, and heat by share | 155 | 0.998 | 0.87 |
| Sag, a boost, and a ceiling that grows with use | 91 | 0.998 | 0.75 |

With a fixed ceiling of 8 nepers both bridges sat at it, and the slower stayed 96% full. **What is left** are refusals of the town's
busiest senders in the first 10 s, when no name is cached and both bridges are full. The checker counts 200 bytes of overhead for a
message and so exempts none. A first contact costs about three times that.

## The result

| 40,000 nodes, load 10, 30 s | Refused | Late | p99, ms | Busiest link | Control, B/s |
|---|---|---|---|---|---|
| Before, seed 222 | 205 | 1,495 | 713 | Full | 45 |
| Seed 222, at 61702da | 0 | 0 | 619 | 0.60 | 128 |
| Seed 907, never run before, at d670c00 | 0 | 0 | 625 | 0.58 | 131 |

The two radios were over 85% full or queued for 7 s, and never again. A storm and a hurricane of 2,000 nodes at load 1 had the same
figures with bundles and sag as without, to within 5% in p99 and control traffic.
