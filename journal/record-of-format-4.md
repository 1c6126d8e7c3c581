# The clients' record at store format 4

Two model testers, who wrote none of the code, recorded what clients sent and got while nodes failed under load, and checked the record against the promises.
The first worked while the fixes landed. The second repeated the check at ca7ae7b, after the last fix, with new seeds. No failed run was repeated.
All figures are from real processes, except those of the mail model.

**At ca7ae7b, no letter was lost, repeated, out of order or given a false outcome,** apart from the stated [limits](../docs/promises.md#limits), which the audit meets on purpose.
Yet one of seven runs failed on `age_s`, and **the audit failed.** Both are under [open findings](#open-findings).

## What was checked

The list of promises comes from the brief, the docs and the changelog. It still matches `docs/promises.md`: eight promises, the states and eleven limits.
The checker is a script outside this repository, and shares nothing with the product's judges. It excuses nothing, so a limit counts as a breach. It caught all 33 records that the first tester doctored.
Each node has an ext4 image of its own, so a power cut drops what was not synced.

- **Checked:** acceptance and `copies`, exactly once, the right peer, hops, order, true and timely outcomes, the 30 seconds, refusals, cursors, two named readers, keys, batches, cancels, alerts, ages, `recovered`, and bulletins once and in order.
- **Not checked:** tokens, WebSocket, the warning `not_listening`, the page, small memory, removing a reader, and releases before 891f273. The second tester's towns had at most 8 nodes, apart from the audit's.

## While the fixes landed

There were 43 runs from 88f337d to 1f4f4b9, with 1,684,909 accepted messages. 36 had no breach, among them the last six, at 1f4f4b9. One of the 36 crashed in its clean-up, before its last line.

| Seed | Breaches | What they were |
|---|---|---|
| 91002 | 4,497 | A node was wiped while it held letters with `copies: 1`. Nearly all follow from that: the limits "The last copy" and "Done alone". Two are finding 3. |
| 91011 | 2 | The checker's mistake: a cancel may wait through an ordinary start. |
| 91020 | 38 | `unknown` after both ends lost disks among kills, as in finding 5. |
| 91021 | 105 | `unknown` after two friends were wiped together, or one was given up: "Lost history". |
| 91029, 91031 | 5, 15 | `unknown` after lost disks among blackouts. The first led to finding 4. The second has no trace of its own. |
| 91035 | 3 | Finding 3. |

## At ca7ae7b

The runs shared 8 cores with each other, with the audit and with other work. A blackout counts once for each node.

| Seed | Town | Faults | Accepted | Breaches |
|---|---|---|---|---|
| 93101 | mesh of 8, named readers, bulletins | 91: kills, stops, pauses, cuts, loss, power cuts, then each node wiped | 26,281 | 0 |
| 93102 | 6 in towns, upgraded from 891f273 under load | 69: wipes, pauses, cuts, power cuts, kills, 6 upgrades | 29,906 | 0 |
| 93103 | mesh of 6, named readers | 10: disks wiped, damaged or copied back | 35,177 | 0 |
| 93104 | ring of 6 | 41: disks full, read-only, failing or frozen, kills, cuts, power cuts | 23,965 | 0 |
| 93105 | tree of 7, alerts to 1,300 absent names | 53: cuts, loss, power cuts, pauses, stops | 12,842 | 0 |
| none | 4 nodes, one sender past 100,000 outcomes | a power cut, 5 wipes | 137,000 | 0 |
| 93107 | mesh of 7, upgraded from 891f273 under load | 83: kills, pauses, cuts, power cuts, wipes, 7 upgrades | 36,684 | **33**, finding 2 |

`voltmesh-audit --seed 930417` played each network once, in three parts. It said of several that the machine was short of processor time.

| Networks | Accepted | Loss | Wrong answers | Never arrived | Only late | Counted apart |
|---|---|---|---|---|---|---|
| the ten small ones | 3,658 | 0 | 0 | 0 | **6**, in `given-up` | 84 |
| `ring`, `grid`, `hubs`, `batches` | 29,284 | 0 | **4**, in `ring` | 0 | **17**, in `ring` | 33 |
| `coast` | 21,275 | 0 | 0 | 0 | **2**, finding 6 | 16 |

## Open findings

### 1. The audit fails when a friend that was given up returns

    voltmesh-audit --seed 930417 --networks given-up,ring --out round

Since 2cf6c24, a node catches up again when such a friend returns with mail that it alone held. The simulator's judge learnt that, in `broughtBack`. The audit's did not.
The nodes' logs and the records put all 27 findings of `given-up` and `ring` in that second catch-up.

- In `given-up`, c2 gave up d2 at 37 s, and d2 started at 66 s. c2 answered 503 four times, from 66.44 to 66.54 s. Two letters that only d2 held got their outcomes at 66.65 s. The judge wanted those at 39.15 s, when no disk in reach had the letters.
- In `ring`, n5 returned to n6 at 66 s. n6 answered 503 seventeen times in 1.1 s. Three offers and an acknowledgement that were under way got 500 `result_unknown`, which are the four "wrong answers". The offers were repeated under their keys, and each was delivered once.

`docs/api.md` allows that 500 from a node that finds itself behind, so no answer was false. But an open node now closes for a moment, and the guide's passage on giving up does not say so.
The judge was not changed. It needs a rule as narrow as the simulator's, with cases that it refuses, and a second reader. The faults of `given-up` are scripted, so other seeds will probably fail too.
The rule came with 0704893: one pause, from the friend's return until the node next lists its inbox, and within 30 s of all its links being up. An outcome may wait for it only if no disk in reach had the letter. Both networks then passed, with the same seed.
As a control, the same audit and seed played `given-up` with the programs of 891f273. That passed, with 15 letters erased and not 8.

### 2. Ages were 1.7 s too low

In 93107 a sender that still ran 891f273 woke from a pause of 5 s, just as its upgraded destination lost power and restarted. It accepted a batch at 61.21 s.
The first of those letters were read 4 s later, over two or three links, as the direct one was down. Their `age_s` was at least 1.60 to 1.67 s too low. The checker allows 1.5 s and 2%, and flagged 33.

The first guess was the destination's wipe at 65.7 s. That was wrong, as five letters read before it had the same error. The same batch's letters to another name had right ages, and so had later ones to this name.
One error for all is what `theirClock` gives if the question that reads a new boot's clock is held up, and then the letters too. That is the limit "Unmeasured time".
No packets were recorded, so this is inferred. If it is right, the limit's "first question to a name" also means the first after that name restarts.

`go test ./internal/node -run TestLimitUnmeasuredTimeAnAge` plays the limit. This run has no exact replay, as a seed does not fix the timing.

### 3. `unconfirmed` is listed twice

1. In a ring of three, send to a name that does not exist, with a deadline of 2 s. Cut the sender off at once.
2. Read `unconfirmed` from `/v1/outcomes`, and keep the cursor.
3. Stop the sender, remove its `data/`, restore the links and start it.
4. Read on from the cursor. It gives that `unconfirmed` again.

It is true both times, but it is no change of state. It shows at 891f273 and at ca7ae7b, and not without the cut. The judges allow it, as `docs/lab.md` says. At ca7ae7b neither the limits nor the known issues name it.

### 4. An old loss makes a stopped letter `unknown`

1. In a ring of four, a and b are opposite. Wipe b while one friend restarts. Deliver five letters from a to b, cut everyone's power, and deliver another.
2. Stop that friend, and cut b off. Send X from a, and cancel it. Restore b's links, and deliver a later letter.
3. Wipe a, and start the friend. X may end as `unknown`, where `expired` would be true too.

It showed in 1 of 4 tries at ca7ae7b, in 3 of 4 at 1f4f4b9, and never at 891f273. It stays, since believing that refusal gives a false `expired` after a [late cancel](orphans.md).

### 5. A friend's later restart makes a letter `unknown` that never left

1. In the same ring, have b send a letter, and stop it. Send from a to b, and stop a. Wipe both.
2. After 10 s, restart one friend in an orderly way. Then start a and b.

The letter had `copies: 3`, and ends as `unknown`. It is delivered without the restart, and at 891f273. The limit "Lost history" now names this case.

### 6. Two outcomes were under a second late

    voltmesh-audit --seed 930417 --networks coast --out round

They came 0.12 and 0.67 s after they were due. n89 had just restarted, and n106 had just caught up from a wipe. Each listed no outcome for 2 to 3 s, and then over a dozen at once. n106 answered 503 about its letter as that time began.
That fits the known issue "A message's state can be unavailable for some seconds after a restart". But 181 nodes shared 8 busy cores, and the clients were up to 1.01 s late themselves. The record cannot tell the two causes apart.

## A second reading of four changed checks

The second tester planted each fault through a build overlay.

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `TestTheWiFiListenerRefusesTheOwner`, c472688 | Yes. It demanded that `wifi off` forget the address, and the certificate went with it. | Yes, with its neighbour. It allows the line `wifi_off`, but does not demand it, so it passes with the old code. `TestTheWiFiListenerHasTLSOrNothing` fails with that, and also if only the certificate is forgotten. |
| The model's `hearReturned`, ece0696, and its second trim, 10769f7 | Yes. In the code each answer says what a friend holds, and the model lacked that step. Without it `random/built-no-room` is stuck, and with it 100,000 walks hold. | Stricter. The judge only gained verdicts, and `TestALateCancel...` an assertion. Two trims hold in 1,754,439 states, and break without their rule. |
| `TestListsAsPeopleSaveThem`, 867a89f | Yes. It refused `name,node`, the usual address book. | Yes: one refusal became two exact lists and four refusals. The product refuses less, though. Under `Name,Node`, the rows `harbor,yes` and `home-1,hub-3` now go to `yes` and `hub-3`, by the guide's rule that `node` comes first. |
| `TestStatusCarriesEveryField`, 0ebdee0 | Yes, for a field that only becomes a warning. | Yes for all earlier fields. Dropping the warning fails `TestEachWarningIsInTheStatusAndTheMetrics`. Dropping the setting and the cause from its text passes both. |
