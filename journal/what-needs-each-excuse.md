# What needs each of the judges' excuses

The excuses below were switched off together, for the search's pinned seeds and 2,400 new ones: 400 each of `limits`, `history`, `disks`, `friends`, `mail` and `alerts`, from 1510000000. Failures were then played with one off at a time.
Two that nothing needed stayed off for 1,000 more each of `disks` and `history`, from 1511000000. The audit's were tried on nine records of real processes: `given-up`, `wiped` and `hand`, with seeds 1511 to 1513.
[Another reading](bugs/second-reading-of-new-limits.md#older-excuses-of-the-judge) has the other ids.

| Id | Excuse | What needs it | Now |
|---|---|---|---|
| KC2 | No copy at a friend that died during the offer | None of the nine records. Without it the audit demands a copy that the 202 did not count. | Kept |
| KC3 | A wrong order, marked `recovered` | 121400537 and 850488473: a lost place. None of the nine records. | Kept |
| KC3 | A double, marked `recovered`, past 32 older messages | No seed. It is a cursor's cap, with no two histories. | **Taken back.** The node and its manual are unchanged. |
| KC4 | `unknown` after a restore | Six of the 400 of `friends`, 2748 and 120540138. `TestALetterToARestoredNodeIsNotCalledExpiredWhileANewerFriendIsAway` shows why. | Kept |
| KC4 | `unknown` for a letter that comes back after a blind catch-up | 73102606 | Kept |
| KC4 | `unknown` after losses at both ends | No seed or record. `TestALetterWhoseNoteWasOnlyOnALostDiskIsUnknown` shows that the node must. | Kept |
| KC5 | A friend that adds the node again | Nothing | Gone already |
| KC8 | An outcome waits for a given-up friend | 620004880: the last copy | Kept |
| KC8 | One more catch-up when that returns | All three records of `given-up`, 41 times. Promise 8 demands those 503s. | Kept |
| KC9 | A repeat once every disk with the first try is lost | 7600302 arrives after `expired`, and 630000546 expires after it was read: done alone. | Kept |
| KC13 | A wrong age after a restart with a wrong clock | Only [what no witness can time](bugs/a-witness-that-came-late-corrected-nothing.md). | **Narrowed.** With a friend in reach that stayed on, an age may be 3 s too high or 10 s too low, and 2%. No seed failed by that. |
| KC15 | `unknown` for a letter of an old store | Stores before 9ca07a8, which kept no clock that shows the letter to be younger than its destination's loss. The test wants `expired` of 9ca07a8 already. | Kept |
| KC16 | Four scripts count as limits | All four still fail. `kb20` and `kb18` are "Done alone", `kb16` is "An old image", and `two_lost_disks_fail_mail_that_never_left` is a true `unknown` after two lost disks. | Kept. The other `TestLimit` tests were not read again. |
| KC18 | Any 503 excuses a long poll | Five polls in five storms' records, each during a start. | Only a start's 503 is needed, and all five records hold with that. The rule is in the testers' checker, outside the project. |
| KC19 | A planted fault in alerts failed no test | It still did not. | **Caught** by `TestOnlyAnUrgentAlertThatIsUnderWayGetsSlotsBeyondItsOwnWhenAllAreTaken`. The ten scripts were not played again. |
| KC20 | A run waits while mail settles; the summary's slowest resume | By reading, neither excuses a violation: lateness is judged as before, and the report has both figures. | Kept |

## What those runs found besides

- **Audit, `given-up`, 1513.** A letter came back with a given-up friend and stayed `pending`, while later ones that had been repeated were delivered. That fits [an outrun letter](bugs/a-passed-letter-fails-early.md), for which the audit has no rule.
- **Audit, `given-up`, 1512.** A reader with no cursor got a letter again, marked `recovered`. Its acknowledgement had been cut short by the kill. The audit counts later ones, made while the node lacked the letter, as freeing it.
- **`friends`, 1510000290, 1510000306 and 1510000381.** Each shrinks to a restore and a removed card, and that node does not open. That fits the known wait for a give-up.

No excuse was added for these.

## A storm with 989 breaches

A tester's storm of 8 real nodes had 33 lost, old or damaged disks in two minutes (seed 7105). Its checker knows no limits. The breaches are of 410 letters. None is a double, a wrong order or a false `expired`.

| Letters | Breaches | What happened |
|---|---|---|
| 262 | 809 | They had two disks, as n3's other friends were cut off or dead. Both were put back to earlier copies within 6 s, and n3 was then wiped. |
| 13 | 45 | They are from n7's last 3 s before it was put back. Before it could catch up, n0, n3 and n6 lost their copies too. Each batch goes to two friends, so other mail of those seconds survived. |
| 135 | 135 | They are a true `unknown`, and were never read. Each destination caught up in doubt. |

The record does not say which two friends had a batch, and the disks were not kept. So for the 13, that no disk had them is inferred.
n7's row of losses was played three times on real processes, with 301 letters and four friends, and each friend's disk was then read alone. All that a surviving disk had came back. In none of those runs did both copies go.
