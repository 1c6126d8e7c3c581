# A second reading of the checks and limits since e8e2fd15

The reader (a model) wrote none of the changes, and changed no product code. Results come from the simulator or unit tests, unless they say otherwise.

## Changed checks

Every hunk that takes a line out of a test, judge, model or script was read. These were not plainly as strict as before:

| Check | What had changed | Now |
|---|---|---|
| `TestSkippingForAForwardTakesNothingWhileTheSettingsHaveAMistake` | Deleted, as the node now says which reader is a forward. 9ca07a8 does not say so. | On real processes the new command took all 3 of such a forward's messages, and 1 from a new node. That is `upgrade_skip_takes_all_of_a_forwards_mail`. |
| The judge of ages | Stricter on the whole, but a clock that was set after a read excused that read. | Tightened. The new case fails without that. |
| WebSocket's `listening` | All its tests left out the kernel's wait for a first byte. | Only the one that needs to does. A new test has a silent stranger cut off with that wait. |
| Seed 980007473 | It became an expected failure, so nothing else in it was judged. | A passing test allows it one needless `unknown` and nothing more. |
| `TestALetterIsNotTakenAgainInTwoTermsOfWhichOneIsForgotten` | It wants `unknown` where it wanted `delivered`, and wants the letter sooner. | Kept, as that is true after two lost disks. It fails if a renewed receipt is believed in any term. |
| `TestAThirdTryKeepsItsOutcomeWhenTheFirstTurnsUp` | Another set-up. | Kept. With `startedAgain` made false it passes, but so it did at e8e2fd15: it no longer guards that rule. |
| `TestTheLast100000AreRememberedInLittleMemory` | A catch-up may take 49 bytes an id, from 42. | Kept. The record grew by those 7. |
| `TestOnlyAFriendThatStayedOnMendsAGuess` | It no longer forbids a sender to revive its bulletin. | See KL42 below. |
| `TestTheOwnerGetsWhatAMissingPersonHadFreedOrSent` | It had kept her own words from the owner, and now demands them. | Kept. It trades her privacy for no loss. |
| `TestAPersonWhoNeverReadsHoldsUpNobody` | Any error passed for the refusal of an offer to a full person. | Tightened to a 429. |
| The outbox's `outcomes` | It takes the expected ids from the product. | Kept. `states_test.go` still works them out itself. |

`TestLimitLostPlaceALetterOfAnEarlierBootGetsNoNewNumber` played pasts that a node can tell apart: in only one did the letter follow a catch-up. Now it does in both, and the test still passes.

## Promises that became weaker

- **D5.** `unknown` has a new cause, with no loss at either end. The courier and the destination's friend can be one node, so one lost disk and a blackout are enough.
- **BU4.** "Unmeasured time" now covers bulletins. An ended one can come back at a node whose own clock is right.
- **Order.** Mail that waits for a person's room is passed by mail for other addresses at her node.
- **Deadlines.** A letter for a name that has lately passed on can expire early. It could reach the wrong holder before.

Two became stronger: "found it had lost" is gone, and `expired` waits for fewer couriers. Promise 8 is unchanged, but the waits for a give-up break its 30 s.

## Claims of a limit

"Listed" means in the known issues, with a test that is expected to fail. Arguments are reasoned, and no other design was built.

| Claim | Verdict | Does the side that was kept harm less? |
|---|---|---|
| [No command through a tunnel to 9ca07a8](f76-a-command-gave-its-token-away.md) | The two scripts cannot both hold. It is no limit, as the owner knows where the tunnel ends and could say so. Listed already. | Yes. A refusal costs an upgrade, and the other side the token. |
| [An overruled revocation](a-restored-authority-could-not-revoke.md) | No limit: notices that kept more would tell the pasts apart. Listed already. | No. A thief keeps the name, though the command succeeded. |
| [No `delivered` behind a read-only friend](delivered-behind-a-read-only-friend.md) | Stands, if no other node in reach can write. Listed already. | Yes. The state is late, but true. |
| [`unknown` for a receipt that may be lost](expired-before-the-couriers-word.md) | Stands for the pinned pasts. The rule is wider: in 77001023, shrunk, the courier's image is from after the deadline, and lacks no receipt. Listed, with 77001675 and the new 931000034. | Yes, narrowly. A false `expired` invites a double, but its past is outside the last assumption, and far rarer. |
| The wait for an absent courier, in the same entry | Stands. The judge still fails 77002338 and 77002410, so they are listed. | Yes. `unconfirmed` is true. |
| [KL17](what-couriers-cannot-do.md), two trips | Stands for a pouch from before the loss. **Refuted** for a later one: it waits too after the ends were connected for ten minutes. Listed. | Yes. The other side is a double. |
| KL18 | No proof, since friends are assumed not to lie, and a courier that is one could vouch. But it is a true `unknown` after several lost disks, which the promises allow. | Yes. |
| KL30, KL47, KA66 | KL30 stands. The others break no promise. KA66's trace was not repeated. | Yes. |
| [KL24 after a restart](first-letter-numbered-too-low.md) | Stands, with the mended pasts. A node that stayed on could order them, but there may be none. | Yes. A true `unknown`, against a wrong order. |
| [Waits for a give-up](restore-opens-on-a-former-friends-copy.md) | Stand: a later friend may be off. Yet shrunk, 617000195, 617000481 and 618000177 each lose one disk, and all that ever had a copy are on. Listed. | Yes, if the owner reads the status. The other side undoes cancels. |
| [KL42](a-clock-hid-a-bulletin.md) | Stands for whether to show it. **Refuted** for its age: to show it as of doubtful age is right in both pasts. A home with a right clock calls a bulletin of 8 hours 0 s old. Listed. | For a warning, yes. For an all-clear, no. And a clock that stands still is likelier than one that is hours fast. |
| [KJ14](an-outdated-file-brought-a-bulletin-back.md) | **Refuted.** Saving before spreading tells the pasts apart, and was rejected for its cost. Listed. | Yes. No disk holds up a warning. |
| [KA1 on 843aa44](damage-made-an-alert-skip-a-name.md) | Stands if the later mail has arrived. **Refuted** if not, as the name can be asked, and the pinned test is that very case. Listed. A fix must change that test. | Yes. The failure is stated, though only at the deadline. |
| [KL32](kb11-ack-into-a-pipe.md) | Stands. A refusal would break released programs, and keeping the message repeats it for good. | Yes, as `--exec` exists. |

Six more seeds that fixers had only noted still fail, and are now expected failures: 77001145, 616000181, 616000289, 5200268, 5200836 and 5200968. Each got its entry by its shrunk faults, with no further trace.

The wait for a give-up was widened during this reading, so that 7 of 500 seeds meet it. The five new ones are listed too. Each shrinks to a restore and a removed card. None was played on with a give-up, so the `loss` of 617000354 is only reasoned to be a wait.

## Older excuses of the judge

KC6, KC7, KC11 and KC12 were switched off together, for the search's pinned seeds and 1,700 new ones aimed at history, couriers, mail and disks. KC6, KC7's images and KC22 were off for 3,000 more, aimed at history.

| Excuse | Result |
|---|---|
| KC6, and KC7's images | No seed needed them. **Taken back,** except for a letter whose sender has restarted, which is what stands of KL24. |
| KC7's late failure | Needed by 660005619. |
| KC11 | Needed by 7800467. |
| KC12 | Needed by 931000223 of `--aim couriers`, and for `ask_first = false` by `TestSeedsWithADividedDirectory`. |
| KC14 | Needed: 14 of 32 dice are late. |
| KC22, an image and a second fault | No seed needed it. Kept, as `TestLimitImageAndFaultALetterExpiresIfNoDiskKnowsThatItWasRead` shows that the product does. Its other two parts were not tried. |

Five seeds of `--aim limits` had `slow copies`, and were not traced: 931000087, 931000125, 931000186, 931000223 and 931000342. They are listed under slow links. 933000199 of `--aim couriers` is one more wait for an absent courier.
