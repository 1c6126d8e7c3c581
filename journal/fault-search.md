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

## At 252333d

Seeds 1 to 10,000: two fail, and neither is fixed.

| Seed | What | Shrinks to |
|---|---|---|
| 8005 | `expired` is reported for an id that the client was never given. | Offers, then a power cut and a wipe within 40 ms, and a second kill 3 s later. |
| 9464 | A message arrives 33 s after its path was up. | One restart behind a link of 146 ms that loses half its packets. |

Of 475,814 accepted messages, 653 were counted apart as dilemmas and 1,737 as slow copies.

## At eef1cd8

[coming-back.md](coming-back.md) has the fixes for slow returns and refused bursts, 9464 among them.

| Seeds | Failed | Too slow | A wrong answer |
|---|---|---|---|
| 1 to 10,000, at d670c00 | 6 | 3085, 5229, 5943, 9464, 9698 | 8113 never settles |
| 1 to 10,000 | 3 | | 4382, 7524, 9967 |
| 210,001 to 220,000, never run before | 7 | 216565, 217089, 219896 | 210151, 212548, 218296, 219555 |

| Seeds | What, still open at that commit |
|---|---|
| 7524, 212548, 218296; 210151, 219555 | Mail to oneself arrives twice; or arrives and is called `expired`. |
| 4382 | `expired` after arriving, when both ends are rolled back and the third node is cut off. |
| 9967 | `unknown` after the destination is wiped twice in 4 s. |
| 216565, 217089 | Lines of about 40 nodes take 31 to 35 s. They were not traced. |
| 219896 | 64 KiB takes a minute over one link of 234 ms and 128 kbit/s whose rate is not known, after its sender restarts. |

With the next fixes, to 219896 and to repeats to oneself, seeds 1 to 10,000 leave 4382 and 9967.
