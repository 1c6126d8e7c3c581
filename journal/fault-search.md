# The fault search

## The problem

The coast scenarios passed, but they have one kind of graph, fast links and few disk faults. Mail had a search of its
own, over a pretend network with no rates. Nothing put whole nodes on slow, long or very lossy links while disks and
clocks failed. All figures here are from the simulator.

## The design

| Choice | Why |
|---|---|
| The new faults are scenario actions | The checker must know of each. A test that strikes from outside gets verdicts that mean nothing. |
| Each seed draws only some kinds of fault, and aims 60% of them just after a row | Narrow windows, such as a kill between two syncs, then come often. No even mix was run to compare. |
| Sizes and times are even on a log scale | Half of the graphs have under 10 nodes. 10,000 seeds took 126 s on 10 cores. |
| Failures shrink | Most fell to under ten faults and rows, which often showed the cause at a glance. |

The first 1,000 seeds had 107 failures. The graphs, traffic and faults have not changed since. The node and the checker have.

## Bugs in the node

| Seeds | What the clients saw | Cause |
|---|---|---|
| 389, 716, 826, 941 | Mail stopped for a minute or for good | A keeper's frames were resent while they still waited for a slow link, and its reports queued behind them. |
| 235, 276, 430; later 213, 1524 | 429 with no overload | One burst or one large message passed for overload. |
| 7515, 8468 | `delivered`, and never readable | Mail to oneself waited for a keeper while its receipt did not. |
| 470, 561, 1291 | `expired` early, or after arriving | After damage, a surviving entry was taken as proof that all before it were refused. |
| 691 | Accepted with `copies: 2`, and lost | A repeat was answered from a recovered letter that no keeper had. |
| 5280 | An outcome for an id that nobody was given | An unconfirmed letter turned up after its repeat had been accepted. |
| 1131 | `expired` ten minutes early | Half of a fetched copy was sent, and passed the other half. |
| 706, 846, 4643 | A final state turned `unconfirmed` | It was shown before it was kept, or its event outlived its result. |
| 494, 666, 1001, 1939 | Failures seconds late after a boot in 1970 | Running time was not counted, or not written down. |
| 873 | `unknown` for no reason | A receipt's uptime was stale by its wait for a keeper. |
| 2392 | 503 for over 30 s | The node copied back all that it had fetched before it opened. |
| 7838, 9036, 100029 | A repeat became a second message, or `unknown` | It opened blind just before a lossy or one-sided link came up. |
| 3323, 5235, 6122 | A leaf never got an address | Its field stopped widening too soon. The fall is not the same both ways. |
| 7538 | 40 s without a route in a broken ring | Its field widened by 3 nepers a round, with about 40 to go. |
| 4721, 6122, 11290 | Lossy links died again and again | Lost acknowledgements counted as late, so 75% of failed round trips measured as 20 to 30%. Sessions on long links had six tries. |
| 4907, 6156, 8804 | Long paths crawled | One mark shrank the window to one piece, and lost pieces waited out 20 s. |

## Mistakes in the lab, and wrong guesses

- The simulator forgot damage after one boot. The real store reports it until a commit follows (seed 7053).
- The checker took an early `unknown` for a false status (40 seeds in 1,000). The promise sets a latest time, and
  `unknown` claims nothing about a deadline. `expired` and `unconfirmed` must still not come early.
- It looked for a repeated offer's keepers at its first try (7299), required two keepers of a node that had one in reach
  for under a second (4007), and expected a paused node to write down its clock (9760).
- It missed a keeper's rollback that came after the destination's first outage (8318).
- Letting a known lossy link rejoin on one round trip did not cure seed 3483.
- My first fix for the damaged inbox forgot verdicts even when the history was complete. Mail's own search caught that.
- Longer patience on long links made a one-sided link take 20 s to come back (100029). It now dials meanwhile.

## What no protocol can keep

Take a destination D with friends F and G. In one world, D takes a message while F is away, with G as its only keeper,
as promise 6 requires. Its client reads the message, the receipt is lost, D is rolled back, and G goes dark. In the other,
D only restarts before the message comes, and G goes dark. D, F and the sender see the same in both. Delivering breaks
promise 2 in the first. Waiting or answering `unknown` breaks promise 6 in the second. The node keeps promise 2.

The same pair of worlds, with the sender's disk in doubt, gives a repeat that is accepted twice, a final state that is
taken back, and mail that waits at a friend who is out of reach. If a node and all its keepers are rolled back together,
nothing at all shows it. The search counts these apart, only where the scenario shows the cause (docs/lab.md). `sim`,
`run` and `check` still count each as a violation.

The rules are wider than the proof. They ask for one friend out of reach, and do not ask whether it could have been the
only keeper. Four things that they let through could be avoided, and are **not fixed**:

- `slow_copies`. A body crosses to two keepers, the destination and its keepers in turn, so 64 KiB takes about 30 s at
  64 kbit/s, and small mail waits behind it. Keepers are chosen by delay and not by rate. Passing pieces on as they come
  would shorten it. The allowance is four crossings, and it hides some of a choked link: see the next section.
- A sender that is killed within a second of sending has not written down the destination's era. If the destination and
  all its keepers are then wiped, they look new, and the message arrives twice or is called `expired` (2416, 103599).
  One more sync before a first contact leaves would close this.
- A message that names a stale era ends as `unknown` if either end restarts before the answer (604). A round trip before
  each first send would nearly close this.
- A final state is shown at the deadline even if a large parcel is ahead of it at the keepers (3335).

## Results

The node kept changing under the search, so each row names its code.

| Code | Seeds | Failed |
|---|---|---|
| a0e2352, with the two fixes that became 0df6909 and 661491a | 1 to 10,000 | none |
| The same | 100,001 to 105,000, never run before | 3. One was the checker's (103599), one is fixed (100029), and 104751 was not traced. |
| f5d211b, after anchoring and relays' notices were reworked | 1 to 10,000 | 12 |
| 3ec3bff, with the last fixes to mail and links | 1 to 10,000 | **3, still open** |

All three are too slow, and none gives a wrong answer. In 3483 a link turns to a loss of one half, and its session is
replaced twice. In 9854 a leaf on 64 kbit/s, 275 ms and a loss of one half seems to be what keeps the cold start from
settling. In 9698 a barbell of 262 ms links at 64 kbit/s is 9 s late after damage, which was not traced. None is known to
be unavoidable.

The last run played 276,288 faults. Of 474,431 accepted messages, 408,314 were delivered, 2,489 ended as `unknown` and
3,625 were erased. The scenario's overload excused 1,814 late rows. These were counted apart:

| `dilemma_unknown` | `_outcome` | `_given_up` | `_repeat` | `_held` | `_undone` | `slow_copies` |
|---|---|---|---|---|---|---|
| 623 | 22 | 15 | 22 | 50 | 20 | 1,741 |

## Bugs put back

Each was put back alone, on the commit on which 10,000 seeds first passed.

| Bug | Seeds run | Failed |
|---|---|---|
| Keepers' copies choke a slow link | 1 to 2,000 | 8: 32, 134, 691, 716, 717, 1542, 1588, 1838. `slow_copies` also rose from 184 to 359 in the first 600. |
| A damaged inbox makes up verdicts, and a repeat needs no keeper | 1 to 2,000 | 2: 561 (`false_status`), 691 (`lost`) |
| Mail to oneself is hidden | 1 to 2,000; 7515, 8468 | none; both |
| Fields stop widening, or widen slowly | 1 to 2,000; 3323, 5235, 6122, 7538 | none; 3323, 7538 |
| A deadline's clock is written down too seldom | 1 to 2,000 | none. Its seeds no longer show it, so it has no test that fails without the fix. |

A seed stands for the same scenario for good, but any change to the node changes the run. So a seed that once failed is a
weaker guard than a scripted test, and the quick slice finds only common bugs.

A checker who wrote none of the fixes put three more back, each alone, at e3e6c62. Each fails its own pinned seed, and no other pinned one.

| Bug | Pinned seed | Failed, of seeds 1 to 1,500 |
|---|---|---|
| Anchors are not confirmed again after a spell with none (c986258) | 1623: 9 `late_resume`, 4 `false_status` | none |
| Damage takes a deadline's clock (`recoverClock`) | 1809: an outcome 2.4 s late | none |
| A roster is announced before its keepers know it | 9967: 9 `false_status`, 3 `late_resume` | 326: mail to oneself arrives twice |
| None | All pass | none |

**Seed 326 showed a bug in the real node too.** At 5ced317, with nothing put back, its scenario gives a double under 3 of
the simulator's seeds 326 to 345: take `NewTrial(326)`, and set its `Seed` to 327, 333 or 345. A hub with two of its 11 friends dead offers
a letter to itself, loses power 26 ms later with no answer given, and is rolled back. The repeat is accepted, and read. The same id is read again
0.5 s later. The likely cause is that a friend who answers late brings back the first try's entry. One lost disk is enough, so this broke promises 2 and 8.
A merged entry whose tag has been shown is now dropped, and those three runs are a test.

## Faults seen in the field

Tests in `search` are in internal/lab/search/field_test.go, and use whole nodes. Those in `mail` use a pretend network,
and those in `voltmesh` use real processes.

| Fault | Whole nodes | Others |
|---|---|---|
| The destination is off | search `TestMailToANodeThatIsOff` | mail `TestMailToANodeThatIsOffIsNeverDelivered` |
| Nothing comes back | search `TestNothingComesBackUntilPastTheDeadline` | mail `TestALostReceiptIsUnconfirmedAndThenDelivered` |
| A restart while 1,000 expire | search `TestSenderRestartsWhileAThousandExpire` | mail `TestEachExpiryFailsOnceThoughTheSenderRestarts` |
| Unsynced writes are lost | search `TestPowerIsCutAtEachStepOfADelivery` | mail `TestPowerCutAtEveryStep` |
| The second of three expires | search `TestTheSecondOfThreeExpires` | mail `TestAnExpiredMessageBlocksNothingAndNeverComesLate` |
| Equal bodies, a frozen clock | search `TestTenThousandEqualBodiesUnderAFrozenClock` | mail `TestEqualBodiesUnderAFrozenClock` |
| 1970, and steps of a day | search `TestClocksGoWrongWithMailQueued` | mail `TestDeadlinesAndClocks` |
| Restarts every 20 s | search `TestRestartsWithOldPacketsInFlight`, node `TestRestartingLandmarkIsHeardFarAwayOnlyOnce` | link `TestReplayDisturbsNothing` |
| A NAT, and one side dials | node `TestLinkFollowsAFriendBehindANAT` | voltmesh `TestChangedAddress` |
| One direction is blocked | node `TestOneWayCutIsDetouredAtOnce` | |
| A link flaps 100 times | node `TestFlappingLinkIsHeldDown` | |
| The best path slows | node `TestTrafficLeavesAPathThatHasSlowed` | |
| The store is zeroed or flipped | voltmesh `TestDamagedStoreIsRecoveredFromKeepers` | store `TestFlippedBitIsHarmlessOrReported` |
| The disk is full | search `TestARelayWithAFullDisk`, voltmesh `TestFullDisk` | mail `TestAFullDiskLosesNothing` |
| Power is cut while settings are saved | voltmesh `TestSaveThatIsCutShortLeavesTheFolderWhole` | folder `TestEditsAtOnceAreWholeAndAllKept` |
| 100 times what a link carries | search `TestAHundredTimesWhatALinkCarries` | relay `TestLightSenderAndSignalsPassAFlood` |
| An idle hour | search `TestAnIdleHourWritesNothing`, node `TestIdleNetworkOnlyPings` | daemon `TestLogIsBoundedAndNeverBlocks` |
| A misspelt setting | | folder `TestEachMisspeltSettingIsNamed` |
| Two nodes on one folder | | folder `TestOneNodeToAFolder` |

The test of the thousand found one more bug: a piece that was resent to a dead node made the next offer get 429.
Since then, voltmesh `TestIdleNodeIsSilentAndStopsCleanly` watches an idle daemon's log and store for 9 s. The save is cut short by a failed write and not by a real power cut.

## Fresh seeds

Passing seeds 1 to 10,000 proves little: every change to the node moves the failures, and fresh seeds keep finding kinds that
are new. A shrunk failure that is played under 20 or more of the simulator's seeds shows whether a fix works.
[coming-back.md](coming-back.md) has the earlier fixes for slow returns. Seeds 1 to 10,000 pass at 719caaf, 97bea65 and c6c6050.

| Code | Seeds, never run before | Failed |
|---|---|---|
| eef1cd8 | 210,001 to 220,000 | 7 |
| 719caaf | 200,001 to 230,000 (some had been) | 15 |
| 1b66e14 | 230,001 to 260,000 | 15 |
| 63b23d3 | 260,001 to 285,000 | 10 |
| 97bea65 | 700,001 to 720,000 | **6**: four too slow, and two with mail at keepers that never return |
| c6c6050 | 800,001 to 820,000 | **6**: two too slow (805843, 809890), one with mail at a keeper that never returns (811104), and three wrong after two or more damaged disks (815056, 815535, 818604); see below |
| 77870cf | 900,001 to 920,000 | **10**: four late and not traced (900490, 910980, 911190, 911894), one with unread mail whose keeper never returns (907056), and five `unknown` for want of a cursor |

| Seeds | What the clients saw | Cause, now fixed |
|---|---|---|
| 223831 | `expired` after arriving | Damage left only the entry of a letter to oneself, and its repeat was not checked. |
| 227289, 228132, 248243, 275993 | `unknown` after one damaged disk | The node guessed at its streams, or the sender gave up, while a copy or a friend was only slow. |
| 205401, 256156, 270312 | Outcomes 9 s late, or 20 s early | Keepers had an old reading of the clock. A step while catching up passed for time off. |
| 271365 | A node out of reach | Its anchors' word that they had lost its field was stranded at the first hop. |
| 274347 | Unconfirmed for 36 s | The last question went to a stale address. |
| 221555 | 429 | The wait behind one large body passed for overload. |
| 229431 | 25 s to join a link that loses half | A joining link tried once in each timeout. At 250 ms the worst of 1,500 joins fell from 40 s to 10 s, and from 56 s to 15 s if one end dials. |
| 203085, 204848, 208437, 234952 | Over 30 s on long paths | Each step of finding a node waited for a crossing. See below. |

Of 800 trials with a path of 2 s or more, 18 failed without the rules for small networks in docs/design.md, and 12 with them.
Leaving any one out gave 12 to 17, which is too close to rank them. My first fix for the damaged inbox showed an entry that
it had just dropped, since a scan sees only what is synced. Counting a joining link's lost pings exactly changed no false deaths, and was not kept.

At 2,000 nodes, as the mean of three seeds at 719caaf and then 97bea65:

| Weather | p99, ms | Control bytes a link and second | `resume_max_s` |
|---|---|---|---|
| Storm | 450, 445 | 140.2, 140.8 | 3.1, 3.2 |
| Hurricane | 780, 692 | 189.6, 192.6 | 7.6, 8.2 |

The hurricane's control bytes differ by 10 between seeds. By count, the added dials, pings and notices are under 0.4% of them.

| Still open | What |
|---|---|
| 216565, 217089, 226775, 700668, 711641 and others | Paths of seconds. The field's front, a look-up, a round trip for the era and one for a check follow each other. At 5 s one way that cannot fit 30 s. |
| 701053 | A link to the destination's keeper loses 90%. Its hidden era changes before each renamed letter arrives. |
| 231726, 272799, 276829; 259416, 707097 | Late or refused around links that lose half or more; a late keeper, and one that was not traced. |
| 12573, 225837 | Damage takes the only reading of the clock, and the time of day is of no use. An outcome is up to 5 s late. |
| 278477 | Both nodes of a pair are rolled back, and the sender's clock goes back too, so an `expired` letter is sent. docs/promises.md assumes that away, and the checker does not excuse it. Only the cursor of outcomes shows it, and that may be ahead after one lost disk as well. |
| 906549, 907177, 907702, 915098, 919665 | `unknown` from an intact disk that starts blind while its client is not reading, so that no cursor vouches. docs/promises.md allows that, and the checker has not excused it since 6c1fb1f. The shrunk trials fail as often without the fixes below. |
| 815056 | Damage takes a letter from its sender and from both keepers within 1.2 s. No copy is left, but the checker counts it as lost. |
| 818604 with `Seed` 818614 | A letter stays `unconfirmed`. Its sender is damaged three times, and probably no keeper ever had it. The run passed before the wait for keepers below. |
| 235550, 250582, 283806, 708472, 710019; 232721, 256156 | Unread mail whose keepers never return is counted as lost; so is mail whose every copy was erased while a keeper was off or paused. |

### Two or more lost disks

We suspected cursors' testimony (c6c6050) or pipelined parcels (569cd25), since two shrunk trials had failed 2 of 10 runs after them and none
before. **Neither was the cause.** Ten runs were too few. These are failures of 100 runs of each shrunk trial:

| Trial | 719caaf | Before 569cd25 | 569cd25 | Before c6c6050 | c6c6050 | Fixed, of 200 |
|---|---|---|---|---|---|---|
| 815535 | 2 | 6 | 6 | 6 | 6 | 0 |
| 245881 | 8 | 9 | 8 | 8 | 8 | 0 |
| 818604 | 9 | 9 | 9 | 9 | 9 | 0 |
| 815056 | 3 | 14 | 12 | 8 | 8 | not fixed |
| 278477 | 100 | 100 | 100 | 100 | 100 | not fixed |

| Seeds | What the clients saw | Cause, now fixed |
|---|---|---|
| 245881, 815535 | `delivered`, but never readable | A damaged keeper had the record and not the entry. Such a verdict is now forgotten. |
| 818604 | `expired`, then `delivered` | A letter that only a damaged disk held was shown as expired before a keeper knew. The next damage took it, and the client's repeat arrived. |
| 227765, 244827 | A double; `expired` after arriving | A keeper that was rolled back vouched for the history. The reader's cursor now refutes it. The shrunk trials went from 6 and 39 of 200 to none. |
| A review of the testimony | `expired` after arriving, with one reader and one rollback | The cursor vouched, and a keeper's first page then brought an entry without its record. 2 of 80 scripted runs. |
| The same review | A double | A repeated acknowledgement with an older cursor vouched for a disk that its reader had passed. |

Dropping a spoilt record would let the letter be sent again, where forgetting ends it as `unknown`. That is safe only if a whole copy vouches, and a
spoilt copy that went further is just what casts doubt on a whole one, so we took that rule out again. The first test for a refuted history trusted a damaged
disk's own acknowledgements, and left 22 of 200 failing. A cursor's mark alone cannot refute, as it may name an outcome that no keeper had yet.

Refuting has a price. In seeds 1 to 10,000, messages that came again or expired after their arrival was erased (`dilemma_undone`) fell from 19 to 1,
and those that ended as `unknown` rose from 983 to 1,142, of 476,669.

## Seeds from 1,000,001

| Code | Seeds, never run before | Failed |
|---|---|---|
| 765b85d | 1,000,001 to 1,070,000 | 38 |
| 2ff9814, with an earlier opening and a later tag (see below) | 1,100,001 to 1,150,000 | 11 |
| 2772f65 | 1,200,001 to 1,230,000 | 11 |
| 6780d24, with the fix that became 7892bca | 1,300,001 to 1,330,000 | **11** |

Seeds 1 to 10,000 pass on the last two. Cursors learnt to say what was read (6804b63) between the first row and the second, so not all of the fall is due to these fixes.
Each shrunk trial was played under 20 seeds before its fix, and under 40 after it.

| Seeds | What the clients saw | Cause, now fixed | Failed before | After |
|---|---|---|---|---|
| 1005892, 1020457 | Accepted with one copy beside two good friends, and lost | A node woke from a pause, took it for its keepers' silence, and answered 50 ms before its links were back. | 15, 11 | 0, 0 |
| 1058840 | `unknown`, or `delivered` and never read, after one damaged disk | The node opened 50 ms before its last friends answered, and guessed at a hole in its mail to itself. | 9 | 0 |
| 1041847 | `expired`, then read | A repeat to oneself waited behind a twin, and expired. A late keeper then brought its first try. | 7 | 1 of 20, of another kind |
| 1003700 | Failed an hour early | A clock was started from a reading before a step of a day. A later reading from a late keeper was ignored. | 20 | 0 |
| 1007888 | A node out of reach | Two nodes at its field's rim propped each other up, so its anchors' word of the loss went back and forth between them. | 2 | 0 |
| 900490 | 15 s for a link to settle after a cut | One end gave up its knock, and threw away the keys that the other was about to use. | 11 | 0 |
| 911894, 1024930 | Mail renamed again and again | A keeper on a bad link was dropped and hired again every few seconds, and each roster closed a hidden era. | 4, 4 | 1, 0 |
| 809890 | Unconfirmed for 32 s, at 6 s one way | A restarted sender waited a round trip before it asked after a letter with another era. | 17 | 0 |

Over ten seeds of the storm at 2,000 nodes, p99 went from 454 to 463 ms and control bytes from 162.6 to 165.2. Seeds differ by up to 75 ms and 10 bytes.
Only the retracing of lost fields changes those runs. In two of them it delivered 3 and 5 more notices of about 185, and widened 5 and 8 more times of 4,480,
so we take the rest for noise. One run each at 10,000 nodes gave 564 and 567 ms, and 214.7 and 212.7 bytes.

### Wrong turns

- Waiting 1 s whenever the last keeper goes also delayed real outages, and a test caught that. Now only the node's own pause does it.
- Dropping the late first try of an expired repeat made it `delivered` and never read. The repeat now stays `unconfirmed` until the friends answer.
  That rule at first covered intact disks too (1210154). It still costs about one seed in 30,000 (1205551, 1311363).
- Remembering the tag of a letter to oneself only once it is shown passed every test, and gave two doubles in 50,000 seeds (1115028, 1148553).
  The tag is now written at once, and marked until then.
- Blaming the last friend above that *withdraws* a field missed the case in which it first falls below its echo.
- A hello before widening, after an anchor's word of a loss, changed nothing in the storm, and was not kept.

### Still open

| Seeds | What |
|---|---|
| 805843, 1007720, 1036806, 1048045, 1048745, 1056087 | The commonest kind that can be fixed. A restarted node does not open until its keepers have its backlog, so outcomes are late on a slow link. Opening by 28 s, and still sending nothing until then, took each to 0 of 40. That is not in the code yet. |
| 1306174, 1307530, 1308798, 1319881, 1321136, 1325050 | Six of the last 11: a blind destination whose client is not reading. |
| 1304066, 907056, 811104, 1004432, 1028548, 1039461 | Unread mail whose keepers never return. No node can show it, and the checker counts it as lost. |
| 1015677, 1065388 | Both nodes of a pair are rolled back, with the mail unread. |
| 910980, 1058349, 1062790, 1124410, 216565, 217089 | Paths of several seconds. A broken ring takes 15 s to get its fields back, since each needs a new epoch from its sink. |
| 1036697, 1123098, 1216614, 1312461 | A link that loses half or more stays in use. Its length counts resends at its least round trip, and is capped at 40 nepers, so a longer and better way loses. |
| 1002557, 1019468, 1131579 | 429 with no overload. Not traced. |
| 1041847 with `Seed` 1041859 | A repeat to oneself is `delivered`, and its first try's entry lies behind a hole until friends return that never do. |
| 1058000, 1210261, 1310176, 1312145 | A cold start that does not settle, late mail and a late outcome. Not traced. |

## Seeds from 2,000,000

At 2483232, 16 of 40,000 failed. The range was not run again after the fixes.

| Seeds | What | Now |
|---|---|---|
| 2008059, 2014947, 2018653, 2037451 | A link that loses 70 to 90% stays in use. | They pass. [The receiver grades it](links.md). Two of the shrunk trials still fail 4 and 5 runs of 60. |
| 2032597 | A longer delay is taken for a queue. | Fixed. |
| 2029413 | Eight letters pass for a flood. | Open, though the seed passes. Asking for sixteen (b615878) was undone, on a wrong guess that it broke the town's flood. |
| 2024337 | A damaged disk sends a letter that no keeper has. | [Fixed](lost-history.md#testimony-becomes-a-word). |
| 2012106, 2035483, 2001905 | Round trips of 6 to 14 s, and large bodies on a broken ring. | Open. |
| 2000046, 2003127, 2023057 | A leaf's only friend loses its disk, and the leaf's client is not reading. | Open. |
| 2036610 | A blind node cannot vouch for a letter to itself. | Open. |
| 2004555, 2020661 | Unread mail whose only keeper never returns. | No node can show it. |

Bugs were put back again, each alone, on seeds 1 to 3,000. At d84bfe6, ignoring cursors failed 18 seeds, refusing a burst as overload 2, and hiding mail to oneself until a keeper has it 2.
Six others, tried on earlier commits, failed none of those seeds: `recoverClock`, `doubtSources`, doubtful repeats, refreshing a deadline's clock, showing an outcome only once it is kept, and confirming anchors again.
