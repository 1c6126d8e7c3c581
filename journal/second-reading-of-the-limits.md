# A second reading of the changed checks and the limits

A fault test may not be changed to make it pass. One that is wrong may be replaced by one as strict, if someone else checks that.
Settling [the limits](limits.md) changed many tests and both judges. So a model that had written none of it read every changed or deleted assertion since 891f273, and planted faults.
Figures are from the simulator unless they say otherwise. "Read" means that no fault was planted.

## The judges

A planted fault here is a history, written out in a test, in which the product does wrong. Each one that got through is now a test of its judge.

| Excuse | Verdict | Evidence |
|---|---|---|
| A `recovered` mark excuses order | Too wide, tightened in both judges | It passed a wrong order when nothing had come back, when the copy that came back was older than the letter, after a restore that lacked no friend, and on an image alone for a letter that was not overdue. 891f273 called each a violation. |
| It excuses a double | Too wide, tightened | 32 reads of new mail were enough, though those take no room in a cursor, and no catch-up had to be lost. It also excused a reader with no cursor, which gets no mark. |
| `orphaned`, and the audit's `bothLost` | The histories hold. Tightened | Their test fails at 891f273 in both histories. But one lost disk counted as both ends for mail to the node itself. |
| `readAloneAndLost` | Too wide, tightened | It excused a false `expired` though the damaged disk still had the letter. |
| `lostUncopied` | Removed | It excused the loss of mail that a disk had, even a whole copy that was put back, and friends that were only full. See seed 77301005 below. |
| A restore is doubt | Holds | Its test fails at 891f273. A letter that cannot have left, or is from after the restore, is not excused. |
| `passedOrphan`, and six tests that now cut a friend off where they killed it | Holds | At 891f273 the twin test fails in the history in which the letter was read. The kill is still played there. |
| `tookBack` | Holds as K18 (read) | It allows only `unknown`. It also covers a friend that adds the node again just before the loss. |
| `broughtBack` | As strict (read) | It needs the letter to have been erased, when no outcome at all was owed. |
| `numberedTooLow`, `forgotTerm` | Stricter, and one new case (read) | The old excuse covered every wrong answer at that node for good. |
| The model's marks, and its deleted runs | As strict (read) | In a fork only a lapsed letter is excused, as before, and it must now be marked. The runs of departures went with those. |

With the tighter judges, 10,000 new seeds had no loss or wrong answer: 1,500 each of `history`, `friends`, `disks`, `mail` and `alerts` from 940000000, and 2,500 of `disks` from 941000000.
Nine were late, and in `disks` 940000182 mail never came. All of those but 941002217 fail at 891f273 too.
At ce74255 the first 1,200 of `disks` all pass, that one among them. So did 3,000 of `history` from 500000000, when the judges were tightened. Five of those meet a lost place.

## The tests of alerts

About 40 tests had kept a name unsent by the urgent pace, which is gone. They now switch it off behind 1,100 absent names. That could have left them asserting nothing, so 21 faults were planted in `mail/alerts`, one at a time.

| Planted | Tests that fail |
|---|---|
| An alert is not replayed; its cancel is not | 25; 5 |
| Unsent names expire unasked after a catch-up; after a repeat | 7; 5 |
| They expire before every friend has the end; before one has a copy; only with a copy that is not needed | 2; 2; 1 |
| The end is not sent to friends again | 2 |
| A lost letter is not suspected; a cancel takes the place of a bar | 3; 3 |
| Later mail goes first; a letter that was passed is sent; an alert that places letters is forgotten | 2; 1; 1 |
| A refused cancel holds; a cancel takes a shared letter; a first try ignores its retry's `expired` | 1 each |
| A letter loses its age or its era; an alert loses its urgency, or that of its repeat; it goes on before a friend is heard | 1 each |
| `hurried` is always false | None. At 891f273 it set the pace, and 14 tests failed. It now only picks the room for a letter that is written out of turn. |

`TestTheFeedHasALongAlertsFailuresAtItsDeadline` passes since it now asks for 1,000 outcomes and not 10,001. The other names have no letter, so the list of outcomes never shows them. The changelog says so.

## Other tests

All were read. The expected failures that became `TestLimit*` or tests of a wait each assert the exact answer, and nearly all that mail flows afterwards.

- Tests of departures, and of peers on 843aa44, went with that code.
- `TestCopiesOfFormat2BringALostDiskBack` wants `unknown` where it wanted `expired`, after a loss at both ends. The histories hold for those stores, as a refusal does not say whether its cancel had been held up. New refusals could say so. Without that, some letters that 891f273 rightly called `expired` are now a true `unknown`.
- `TestALetterIsNotTakenAgainInTwoTermsOfWhichOneIsForgotten` is stricter: both readers must now get the letter, once.
- `TestLookUpsForManyMistypedNamesSlowDown` has another workload. Its old one is in `mistyped_test.go`, with a bound on bytes.

## The scripts for real processes

Ten stopped in their set-up. Eight needed the urgent pace, one needed 5,000 letters for absent names, and one needed a store of e73af8b to open with no proof. Each of those was changed on purpose.
The copies keep their faults and final checks, and all ten hold. With an alert or its cancel not replayed, the five that test those all break. No fault was planted for the others.
The copy for absent names has only 1,000 letters waiting, so it was also played with 5,000 single ones. The letter to a live name took 0.1 s.

## Two limits that were refuted

**An erasure's span covered a message that a program had freed (K36).** If the data disk was absent for a boot, and read messages were erased meanwhile, an unread one on that disk was erased too.
The same test passes at 891f273, so this was a new loss. The [first fix](erasures.md) still lost it after any rewrite of the file, and while a message before it stayed unread. Both are fixed too.

**An entry that the disk has is ignored (seed 77301005).** The seed had stopped showing that, so its test pinned nothing. Played step by step, it took no narrow moment: the entry had been listed for a minute, and another record was damaged.
It ended as `unknown` if the friend still could not write, and as `delivered` if that was mended first. So [waiting](bugs/lost-entry-behind-a-failing-friend.md) is right in both histories.
That fix still lost an entry whose deadline had passed, so the catch-up now keeps it. Of 72 variants, only the four in which damage takes the overdue entry itself end as `unknown`.

## The limits against the 38 entries

Each fact of those entries is fixed or in a limit, but K24, which is in the page on upgrades. The limits allow more in these cases:

| New case | Verdict |
|---|---|
| `unknown` after any restore, and after losses at both ends as friends restart | The price of ending a false `expired` and a double. The histories hold. |
| An early failure when all clocks go back and friends have forgotten a term | K25 by another way. |
| An image behind a friend whose disk cannot be read | 891f273 waited there. In the model the false `expired` also takes a lost cancel and a late packet. |
| The oldest failed mail stays `unconfirmed` once it fills the sender's disk or memory | A cap, with no two histories. It narrows promise 3, and says nothing false. |
| An acknowledgement is undone; a repeat expires though its first try was read; the image is a friend's | The judge of 891f273 excused these too, and its README did not name them. |

Three clauses of lost history are choices and not limits, as [the first reading](limits.md#lost-history) admits: a letter with no copy (K17), a friend that adds the node again (K18), and a stop on a full disk (K23).
So is the time of K12's failure. In each the sender hears a true failure.
