# The clients' record of the faster mail

A model tester, who wrote none of the code, recorded what clients sent and got while nodes failed under load, and checked that against the promises.
The aim was what is new: drafts, riders, short answers, patched copies, receipts that wait, scouts, the overload rules, couriers, `ask_first = false`, forwarding and people.
Figures are from real processes unless they say otherwise. Several runs shared four cores of a busy machine.

**No letter was lost, repeated, out of order or given a false outcome,** apart from the [limits](../docs/promises.md#limits) that the audit meets on purpose.
The audit found one new bug, which broke the 30 seconds. It is fixed.

## The checker

It is that of [the earlier record](record-of-format-4.md), a script outside this repository. It excuses nothing, and each node has an ext4 image, so a power cut drops what was not synced.
It gained wires that repeat and hold back packets, a webhook that fails three calls in a hundred, a person at each node, and homes that take turns to be on.
It caught all 36 faults that were planted in a record, six of them in couriers and forwarding. None was planted for a courier's receipt or a person's inbox.
It wrongly expected `ana@node` as an outcome's `to`. That was corrected, and the record of 12041 checked again.

## While the changes landed

Ordinary faults are kills, stops, pauses, cuts, lossy links and power cuts. Bodies have up to 64 KiB, and links delays of up to 60 ms.

| Commit | Seed | Town | Accepted | Breaches |
|---|---|---|---|---|
| 4e1f587 | 12001 | 20 nodes, ordinary faults, webhooks | 1,621 | 4, finding 3 |
| 4e1f587 | 12002 | 9 with turns, couriers and webhooks | 1,515 | 292, finding 3 |
| 4e1f587 | 12003 | 8, upgraded from 891f273 under load | 3,185 | 0 |
| 4e1f587 | 12011 | 25, eight lost disks in turn | 3,013 | 0 |
| 4e1f587 | 12012 | 7, power cuts, each node wiped | 19,217 | 0 |
| 868c28e | 12021 | turns of 45 s, power cuts of senders, couriers and destinations | 3,633 | 0 |
| 868c28e | 12022 | the same with turns of 18 s, more faults and a wipe | 3,680 | 7, finding 2 |
| 868c28e | 12023 | 40 under `voltmesh-lab up` | 2,882 | 0 |
| 3002ed7 | 12031 | 20, overloaded, on 128 to 2,000 kbit/s | 36,828 | 1, finding 2 |
| 3002ed7 | 12032 | 20, upgraded under load, two wipes | 4,273 | 0 |
| 3002ed7 | 12041 | 7 with people, each node wiped | 9,916 | 0 |
| 3002ed7 | 12051 | 6, upgraded and given webhooks | 1,826 | 0 |
| 3bcf854 | 12061 | 9 on 64 to 200 kbit/s, a tenth of the bodies large | 799 | 8, finding 4 |
| 3bcf854 | 12062 | turns on 200 to 1,000 kbit/s, people, a wipe | 1,184 | 0 |
| a2ac5b2 | 12071, 12072 | as 12061 | 1,636 | 16 and 15, finding 4 |
| a2ac5b2 | 12081, 12082 | 30 and 20, with steady pairs that go on after the faults | 4,186 | 0 |
| d96731d | 12091 | 6, with disks full, read-only, failing or frozen | 2,288 | 0 |
| d96731d | 12092 | turns, many cancels, `ask_first = false` everywhere | 1,289 | 0 |

In the runs with turns, 1,012 carried letters were read while their senders were off.

## After the last change of behaviour

These ran once each at ff86a1f. **One of seven failed, on `age_s`.**

| Seed | Town | Faults | Accepted | Breaches |
|---|---|---|---|---|
| 1304171 | 20, steady pairs, webhooks, `ask_first = false` | 92 | 2,070 | 0 |
| 1304172 | 20, upgraded from 891f273 under load | 89 | 2,419 | 0 |
| 1304173 | 20, overloaded, with 1,936 refusals | 30 | 25,939 | **14**, finding 2 |
| 1304174 | 6 with people and readers, each node wiped | 50 | 10,505 | 0 |
| 1304175 | turns of 45 s | 15 | 2,140 | 0 |
| 1304176 | turns of 18 s, power cuts and a wipe | 59 | 1,390 | 0 |
| 1304177 | 6, with disks full, read-only or frozen | 34 | 2,104 | 0 |

## The audit, seed 1204417

| Commit | Networks | Verdict |
|---|---|---|
| 3002ed7 | the twelve small ones together | pass |
| 3002ed7 | `ring`, `grid`, `hubs` and `batches` together | **384 wrong answers, 1,273 late** |
| a2ac5b2 | `grid`, `hubs` and `batches`, one at a time | pass |
| a2ac5b2, d96731d | `ring` | **38 late; 47 late and one that expired waiting.** Finding 1. |
| ff86a1f | `ring` | pass |

Playing 185 nodes on four shared cores was a mistake: the clients themselves ran 15 to 19 s late. `coast` was stopped for that reason, and its scenario passed only in the simulator.
Of the 384, 311 are letters that the outbox left out over 2 s before a client read their outcomes. No later answer showed any of them as open.
The other 73 are broken connections. The API's 10 s wait for a header may explain them, but they were not traced.

## Findings

### 1. A steady sender's mail stood still for 36 to 42 s

In `ring`, n22 had a path to n28 from 58 s, and its mail came at 94 s. Others reached n28 at 59 s. The simulator showed the same pair, which ruled the processor out.
There 891f273 passed three seeds of three, and three later commits failed all. A bisection gave 2d36d4f: each new letter sent a probe, which put the timeout off.
[The bug's entry](bugs/new-letters-put-off-the-timeout.md) has the fix, e352e4c.

The tester's own runs missed it. Their load ended with their faults, and this bug needs load that goes on. Two runs with such load did not meet it either.

### 2. Ages were 2 s too low

With `ask_first = false`, one cut of 1.6 s was enough. Since a030aab such a letter is asked for again.
With the default it showed in both overloaded towns: by 2.0 s on one letter, and by 1.7 s on 14 of one batch. Each was its sender's first mail to that name since the destination's power cut.
That fits the limit "Unmeasured time", if full links held up the question and then the letters. No packets were recorded. The limit names a pause in the mail, and not a destination's restart.

### 3. A webhook frees mail that the default reader has not seen

The reader `default` counts only once it has acknowledged something. Until then a webhook is the only reader, so 143 letters went to it and never showed in the inbox.
That is as `docs/api.md` says, but it surprised the tester, who had read the page on forwarding. Later runs name their reader, or acknowledge first.

### 4. Large letters hold up a home on one thin link

Offers and acknowledgements took over 24 s, a cancel's answer 20 s, and mail settled up to 55 s after the last fault. The known issues have the late mail, but not the slow calls.
One control with 891f273 and seed 12071 was late too. Its calls had a p99 of 10.8 s against 9.8 s, its slowest took 19 s, and it settled in 37 s.
It refused a seventh of the offers for fields that it lacks, so this does not show which version is quicker.

## Not checked

Tokens, the page, roll calls, bulletins, WebSocket, radios, ntfy and SMTP; removing a person or filling her inbox; asking for couriers after the offer, and their size limits;
wrong clocks, small memory, and releases before 891f273. Only the audit played images and disks that are lost together. No town that ran to its end had over 60 nodes.
