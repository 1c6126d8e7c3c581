# A second reading of the checks for 0.8

A model that wrote none of them read the changes to tests, judges and promises from bf5794b4 (0.7) to e093bd00.

## Looser, and restored

Each passes in its strict form.

| Check | What had gone |
|---|---|
| `TestOnlyNewTokensAndForwardsGetTheMailOfAHalfOpenNode` | The whole test, when 3850a01d wrote other tests over its file. It is back unchanged. |
| The search's replay for former friends | It threw away all that the first run had found. A run with a wrong answer now stands. |
| The store rig's `expect` | It took `Copied` from the answer that it was checking. |
| `TestAHighWorkFactorIsNotCalledDamage` | The advice in the error. |
| `TestACancelReachesCouriersThatWereOffThoughAllRestart` | That the courier has the letter after its start. The old wait fails while the sender is on, so a second case starts the sender later. |
| `storm_limits_rig.py` | It excused two bugs that are fixed: mail for a dormant person that fails early, and a new person who sees no mail. Ten storms (seed 8811) needed neither excuse. |
| The limit "Earlier releases" | It had come to allow a wrong order after a store from before 0.4, with no checked proof. That is a known issue. |

## Narrowed since

Each planted fault was excused before, and is a violation now. 500 floods from 3000000000, 1,500 seeds of `friends` and 150 of `apps` had three failures, and the old judges find the same three.

| Excuse | It now takes | Planted |
|---|---|---|
| A repeat lists a forgotten outcome again. Its client waits for an outcome, so the node must. | Enough later letters that had ended by the repeat. Refused and pending ones used to count. | 999 outcomes, and a refused offer or one that ends later |
| A crowded half-open node owes no new mail. | Mail that is still in its log. Of bodies that were freed 30 s before the loss, only the 384 KiB count that a trim may leave. | 2.4 MB that was long read or delivered, on a disk of 2 MiB |
| The replay for former friends hides a loss in the first run. | A loss of the waiting node's own mail. A true one of those must still show again in the replay. | A loss between other nodes, at another, or at none that is named |

## As strict, or justified

| Change | Why |
|---|---|
| An outcome again after `lost_place` | The manual of 0.7 says so. The warning and a loss with doubt must both lie between the two. |
| An outcome again after both ends lost every copy | It is the stated limit "Done alone". |
| No judging of the logbook on a small disk | The manual gives it a 128th of the disk, and only new seeds draw such disks. |
| Passed mail, flagged ages, early failures, doubles after `lost_place`, and their replaced cases | All are narrower. Each case that lost its excuse is kept as a violation. |
| Gaps in the page and the export | Any gap used to excuse a missing line. It now needs a cause. |
| A renewal, and a repeated withdrawal of an invitation | A renewal only lends a tray, and the repeat writes nothing. |
| Passed letters to a role, in the judge, the rig and `TestALetterInDoubtHoldsUpNoNewMail...` | A letter may wait only if every member has later mail. |
| A 503 after another in a batch | The rig allows just that, and flags a message that passes one. |
| The scripts on a late packet, a read error and the next member | Only the set-up changed. The verdicts are the same or stricter. |
| `announce` in the tests of volunteers and bulletins, and the phone that signs in again | The behaviour was changed on purpose, and the tests pin the refusal or the new way. |
| `TestOnlyTheNodeThatAskedGetsBackTheKey...` | It reverses a test that 0.7 did not have, by which a copy could take its master's key. |
| KS4's seed | The test that replaces it fails on 0.7 too. |

## New expected failures, played on 0.7

No test or script of 0.7 became an expected failure.

| Kind | Fail on 0.7 too | Pass there | No result |
|---|---|---|---|
| Go tests | 7 | The sender's bulletin, above | The two of renewals and the one of a mute did not build there. |
| Scripts | 4 | | `courier_takes_two_round_trips_for_each_sender` was stopped after 150 s. |
| Seeds, by that release's own lab | 9 | `flood` 2076000487, which now draws another scenario | The two from 3,000,000,000 need the new plots. |

Seeds with programs now draw pages that stay unopened or have few copies, so a pinned one may no longer play the calls that it was pinned for.

## Not read

The rules of the flood and role models, apart from the flood model's judge and their lists of runs. The new judges of guests and of leaving members. Other new tests, and other copied scripts against their originals.

## The storms' checker (KC4)

Two of [its three wide rules](record-of-floods-and-roles.md) now read the answer. An undone acknowledgement, muting or removal of a reader passes only if some such call at that node counted no more copies than were lost. Planted with three copies and one lost friend, each had passed, and none does now. The record does not say which call was undone, so one weak call still covers the others.
The third rule stays: mail that was `delivered` to a node which is gone for good is not followed up.

`--doctor` was run again on a new record, and caught 105 of its 109 falsifications. Two more were caught on a flood's record. HO2 was caught on neither, and VO2 had no case.

## From c28948da to 9b3be3fc

Another model read each changed or removed line of the tests and judges. New tests were not read.

| Change | Verdict |
|---|---|
| The hamlet's radio, and four scripts on 0.5 | See [the one](bugs/a-hamlets-long-list-took-minutes.md) and [the others](code-for-old-programs.md). Two checks are restored. |
| "A failed carried message can settle minutes late" is gone | **Not shown to be fixed.** Two of its six seeds pass only since their dice moved, and no test plays them now. |
| Its seed 1490302887 is not listed | Sound. Shrunk again, it has no disk with the letter when the outcome is due, and that comes 1.4 s after one is back. The search still calls it late. |
| The known issue of two large towns is gone (KT14) | The test is stricter. But no change was aimed at it, and 14.5 s of 15 may be luck. |
| `TestAnEarlierBootAheadBringsNoEndedWarningBackAtItsSender` meets a friend | Looser than what 0.7 passed. The lone sender's two histories have the same three dates, and were not refuted. |
| `TestRevocationsStayWithinTheMemory` stops once the register is full | Justified, as the node now refuses there, which a test on real processes shows. By itself it would pass a register that is always full. |
| Three scripts on shared radios became simulator tests | The deleted scripts were played once more, and hold: 12 s of 30, 30 s of 45, and 27 s of 30. |
| A used-up radio with a way round | The old case passes unchanged, and the expected failure is a harder one. |
| Two tests of a backlog use `misledTown` | Only the set-up changed, so that senders still accept too much. |
| `TestASmallNodesLogKeepsItsNewestLines` reads the whole inbox | Shorter pages on a router had broken it. The reader made this change itself, and the verdict is the same. |
| Eight radios, ext4 with no journal, a start with every friend off, a role with a node's name | Stricter |

Two sums are right, but prove no limit, and both stay known issues.

- **300 kB take 37.5 s at 64 kbit/s (KT9).** Most of that is freed mail, which a catch-up need not fetch.
- **[A catch-up takes 70 minutes of a friend's airtime](waits-on-a-channel.md#a-friends-airtime).** That follows from the node's own rule of 90 s in hand and 180 an hour. A share of 10% would allow all 300 s in one hour.
