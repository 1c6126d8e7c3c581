# A busy node borrows processors

**Problem.** A flooded node delivered about 6,000 messages a second, and the aim was 12,000. It ran on one thread, which was busy for three quarters of the time. Only 43% of that time was under the core's mutex.
HTTP, the store's writes and the collector had the rest. A message of 200 bytes allocated about 19 KB.

The figures are of `BenchmarkAccept/delivered`, with the builds in turn. Its three nodes and 256 clients shared five cores of a machine with a load of about 50.

| Threads while busy | Thousands a second | The node's µs for each |
|---|---|---|
| 1 | 5.0; 4.0; 5.1; 4.8 | 152; 177; 147; 142 |
| 2 | 5.5; 6.3; 6.7; 5.6 | 203; 180; 173; 177 |
| **3** | 5.4; 6.3; 7.8; 6.5 | 211; 201; 174; 183 |

The signal is the one that lends memory: 20 collections in a second. A quiet node keeps one thread, and so does one with a budget under 128 MiB.
**The price** is processor time, spent on waking threads. In the quietest pair that was 142 µs against 84, for only 10,900 a second against 10,200. **The aim is missed.**

**What stands in the way:** `net/http` and the handlers take about a third of the node's time, allocation 18%, and trims that carry outcomes 9%. A batch avoids the first, and is accepted at 13,000 to 14,000 a second.

## One client did not get slower

`unread_photos_let_sent_texts_kill_a_small_router` ran out of time, and the second sync's event, the heads' sector and the conversations were suspected. Both builds ran side by side on the same cores.

| Processor ms for a text, at the router | 0c78beb7 | 3c102458 |
|---|---|---|
| A new node (`BenchmarkOneClient`) | 1.48; 1.08; 1.23 | 1.31; 1.13; 1.20 |
| With the script's history, the first 4,500 | 1.51 to 1.73 | 1.59 to 1.88 |
| After about 10,000 | 10.2 | 10.0 |

The whole script sent 26,609 and 24,361 texts, once each, while other work shared its cores. So the newer build may be 5 to 9% dearer, and the script's margin is about that.
The sevenfold rise is [the known one](bugs/unread-photos-grew-the-index.md): the heap sits at `GOMEMLIMIT`, and the collector takes 41%. Each trim also walks all batches three times, in `Free`, `drop` and `orphaned`, which takes 5%.
