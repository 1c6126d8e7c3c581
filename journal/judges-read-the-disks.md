# The judges, at the limits and after outages

All figures are from the simulator, unless they are marked real. [lab.md](../internal/lab/check/README.md) and [audit.md](../internal/lab/audit/README.md) have the rules.
This page lists every rule that was loosened or replaced, so that someone else can check it. The tests are in `internal/lab/check` unless a package is named.

## Rules that ask less, or were replaced

| Commit | Old rule | New rule | What shows that it still catches the fault |
|---|---|---|---|
| 09d34fb | A friend whose link was cut held no copy, so its lost disk did not count towards `erased`. | A friend counts if the simulator saw it hold the record and lose it. Copies go round a link that has just been cut (seed 9222297). | `TestTheDisksSayWhatWasErased`: a letter that was never copied, or lost fewer copies than its 202 counted, is `lost`. |
| 09d34fb | A `delivered` letter that was never read, under faults outside the assumptions, was counted apart as a loss and then also as a wait that never ended (9104473). | It is counted apart once. | `TestStates` and `TestErased` still find it within the assumptions. |
| 09d34fb | A wiped node with no friend owed service after 30 s. | It owes nothing. Seeds 9169710 and 9222323 got there by giving up every friend, which no longer ends a friendship. | `TestAWipedNodeWithNoFriendWaits` |
| 09d34fb | Everything was owed until the last machine's end. | An outcome is owed until its sender's client stopped watching, and an arrival until its destination's did. A letter that was delivered after that is not missed. | `TestNothingIsOwedAfterAClientHasStopped`, with a case a millisecond to either side. |
| 914261c | (The new count of copies.) | It skips a letter that its destination has taken, or whose deadline has passed. The 202 may then count the copies of the outcome. | `sim.TestTheDisksAreRead`; "copies that were not there". |
| 5f51d11 | Stranded mail counted only at the cut that was closed, only past 30 s of work, and as 30 s at most. | It joins an uncapped queue at every cut, and is due 30 s after that is empty. Until then a sender that is not light may also be refused. | `TestStrandedMailTakesTheTimeThatItsBytesNeed`, `TestWhatHasCrossedIsKept` |
| 6ff24c9 | Any link above its usual level was `loud`. | A link that carries only a first copy of a book is measured again, within one book's bytes and their time. | `survey.TestABookThatIsCopiedOnceIsNotLoudButMustFinish` |
| 02200a9 | A give-up lasted for good: later catch-ups and `expired` did not wait for that friend. | It lasts for one catch-up, in both judges, as in the node. | "a friend that was given up is a path again"; the audit's "a friend that has given it up is still a friend". |
| 384e0c9, 02200a9 | Every linked friend was expected to take copies, and only a friend's loss gave doubt. | A friend whose share is under four times the node's mail need not. A node is also in doubt if a friend was short of room and none could lately take everything. | `TestUnknown` still fails an `unknown` where friends have room. The disks must show each erasure. |
| d1c16d4 | A letter that nobody was seen to read was late, even if its only client started when the node was rightly closed, and stayed so. | That is not judged, since nothing can be seen. | `TestALateClientMayFindItsNodeClosed` |
| d1c16d4 | The survey and the search stopped a fixed time after the last row. | They go on until nothing has settled for that time. Lateness is judged as before. | `search.TestAFailureIsFoundAndShrunk` still ends, with `never`. |
| dc529aa | In the audit, any friend's lost disk counted towards erasure, and a repeat was then timed as a new letter (seed 71129). | A friend that had been away for 30 s when a 202 counted a copy does not count. | The audit's "the friend that lost its disk never had it". It is a reconstruction, which gives the same finding with the old rule. |
| f4f1a8f | A settling that was late, and had not come five minutes later, was `never`. | It is `late` unless its needs held for the last five minutes, since an end may now die for good. It fails the run either way. | `TestWhatWasLateWhenItsSenderDiedIsNotNever` |

## Rules that ask more

| Commit | Rule | Before |
|---|---|---|
| 09d34fb, 02200a9 | In the simulator, nothing is `erased` while some disk holds it. | The scenario's guess was enough. This found a real loss: after damage, letters that lay intact past a hole were thrown away, with "nothing lost" (seeds 261, 810 and 1388 aimed at mail). |
| 09d34fb | The disks must have as many copies as a 202 says. | Not checked. |
| 02200a9 | A full friend excuses no refusal and no wait. | Each end needed a friend with room. |
| 5f51d11 | A backlog must begin to move, and a light sender must not wait behind it. Mail for a name that is cut off is no flood. A flood that its cut closes on becomes a backlog, and so has a due time. | A row that met an overloaded cut was excused for five minutes. |
| dc529aa | A restart excuses no `unknown`, in either judge. | Any restart did, for ever after one loss. One case is still counted apart, as `undated`: an end restarted with no friend running to time the gap. Only asking before each first letter would close that, and it took a storm's p99 from 287 to 519 ms. |

**Not loosened.** A name takes letters only as fast as it can copy them to two friends, which is at most half of its links' rate. Survey seeds 115 and 121, at 100 nodes with no weather,
are refused below what their links can carry. That bound follows from the design and from no promise, so they stay failures.
Nor may an `unconfirmed` letter wait for its reader because no friend has room for it (seed 10000816). Promise 3 gives it 30 s, and its sender has dropped the body by then.

## The 18 letters called lost

The real hurricane's clients stopped watching outcomes at 360 s, the last row and its overtime. The record ended at 363.99 s, when the slowest machine had finished its last look.
The five letters that the report lists were due from 362.0 to 362.6 s, when nobody was looking. The run's history was not kept, so the other 13 could not be checked, and the test
rebuilds the case by hand. Each machine now records when its clients stopped. Moving the end to the earliest machine's was the other option. It would have hidden real lateness on every other machine.

## The wider search

The fourth aim shrinks the one limit that has a setting, the room for friends' copies, and the store's reserve. The limits on the inbox and the outbox are not reached. Months are played as
a step of the clock while a node is off, which is all that it can see of them. Seeds below 10,000,000 keep their meaning under `--aim all`.

| Seeds 1 to 400, aimed at limits | Loss | Wrong answer | Never | Late | Slow copies |
|---|---|---|---|---|---|
| The mail of 245135b | 3 | 40 | 45 | 19 | 1 |
| At 02200a9, with the stricter rules | 0 | 0 | 0 | 5 | 1 |

At f4f1a8f, 5,000 seeds from 10,100,000 took 0.26 core-seconds each. None had a loss, a wrong answer or anything that never came. Eight were late, 26 had slow copies, and two had an `undated` letter.
As a control, the strict rule for `unknown` judged the node from just before its proof across restarts. Of seeds 1,000 to 1,199 at the limits, three failed for a wrong answer and five were `undated`. With the proof, none was either.
One round of the audit on real processes (`given-up`, `hand` and `ring`, seed 501) passed under the new rules.

The first fitful link was one of the sender's own, so copies crossed it too, and their lateness hid the letter's. It now lies between two nodes that have no mail.

## Speed

`BenchmarkJudge/failed-hurricane` has 40,000 nodes, a million rows and 109,358 violations. It takes 34 s on four cores, of which about 4 s are the floor. The real run took over 20 minutes,
because each link that a search for the widest path looked at scanned every fault. A first replacement, which picked the next widest link from a list, did not finish in four minutes.
Bisecting on the rate takes 8 s in all. The narrowest cuts take 10 s.

## The floor

| p50 and p99, ms | The lab | The study's own program |
|---|---|---|
| Storm of 40,000, seed 31101 | 80.0, 270.8 | 80, 272, as it reported |
| Hurricane of 4,000, seed 7 | 68.5, 175.6 | 68.6, 175.7 |
| Storm of 1,000, seed 5, with 4,800 rows | 64, 153 | 64.0, 158.2 |

The two draw their losses from different dice, which shows in a small sample.
