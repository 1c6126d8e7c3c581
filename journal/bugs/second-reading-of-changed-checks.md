# A second reading of the checks that changed since 9ca07a8

By a second reader (a model), who wrote none of the changes. It read each changed or deleted test, judge, model and carried-over script, and the changes to docs/.
A verdict rests on reading alone unless a run is named. Nobody else has read the tightenings.

## Too loose, and tightened

| Check | What it let pass | Now |
|---|---|---|
| mailmodel's order after a fork | Any marked letter. It excused those with a cancel under way, and the model sends a cancel with every letter. | Only one that is overdue, or that a branch refused. A destination planted to take letters in any order passed the reader's check before, and fails now. |
| The judge of `recovered` marks | A mark on any second read, with no fault at all. | It needs a loss with doubt since the first read. Seed 851216665 passes, and is in the tests. |
| `TestThePageHasAMessageBeforeAProgramFreesIt` | It was deleted. Its successor passed with the daemon's hold taken out. | It is back, on a real process. It passed 20 of 20 runs, and failed 3 of 3 with that fault. |
| `restored_node_says_covered_with_no_copy` | On 9ca07a8 it stopped in its set-up. | It follows the link's scheme. It fails on 9ca07a8 at its final check, and holds now. |
| The open bug `friend_that_stayed_on_mends_no_bulletin:alone` | Its script was missing, which counted as the expected failure. | It is carried over unchanged, and a test demands each listed script. |
| The store's rig | Any `MayHaveRun` of a new node. | One value. |
| `TestStatusCarriesEveryField` | It skipped `Withheld` and `HeldUp`. | Their warnings are checked. |
| `TestMailWaitsForAirtimeAndThenGoesOn` | Any outcome counted as an arrival. | It needs the letter too. |
| The tests of forwards, the flood of invitations and the last 100,000 keys | Limits that moved with the code's constants. | Numbers. |

With these judges, 14 `ok/` systems with forks, the random runs with forks (20,000 walks each) and 500 new seeds of `--aim mail` hold. The whole model was not run.

## Still looser than at 9ca07a8

- **`upgrade_late_mount_deletes_old_store` has a new step:** it deletes `data.mounted`. The original stops in its set-up, since the node now waits for its disk (KL23). The final check is the same.
- **`restored_sender_numbers_a_bulletin_too_low` has a new step:** it sets the clock. The original stops in its set-up, since a restart no longer renews the rate. The copy still fails on 9ca07a8.
- **`TestAStalePouchDoesNoHarm`** no longer demands `expired` while a courier is off. That is a weaker promise (T3).
- **The model** lets a refused letter come after a later one in a fork, where it used to be dropped. It allows that of an overdue one in every run. No run shows any more that `noHolesInFork` is needed.
- **The judge of marks** keeps the narrow case above.
- **A flood of invitations** may cost 256 answers and 23 saves, not 0 and 16. **A forward** may make 6 acknowledgements for 50 messages, not 3. Both tests fail at the old limits.
- **`TestAQuestionIsKeptForItsAnswersUntilItsDeadline`** no longer demands that open roll calls keep no new alert out.
- **`TestTheLast100000AreRememberedInLittleMemory`** waits 13 minutes before its last step. **A commit** syncs twice.
- **No test of a whole node sees a former friend's copies go in time.** The keeper's test has the 30 days, and a real process has the revocation. With hours made seconds, a simulated node erased them on time.

## Sound

The other changes are as strict as before, or stricter, or follow a changed text or signature. They include the wait for `disk_failing`, the courier model, the removed excuses, the tests of clocks and the browser's.
Of the listed finds' scripts, two more differ, in imports only, and both still fail on 9ca07a8. Two testers wrote an `upgrade_forgets_a_persons_default_reader`; the one that was not carried over holds too.

## Promises that became weaker

| Id | Now |
|---|---|
| T3 | `expired` also waits for the message's couriers, for up to 7 days. |
| T2, O3 | A message that has arrived stays unsettled while no friend of its sender can write. |
| B3, PE8, X19 | Under unmeasured time, a person's letter can reach the next holder of her name, or the owner. A clock that stands still now counts too. |
| D6, X12 | A friend that ran 891f273 is a new cause of lost history. This and the clock that stands still describe open bugs. |
| K6, X16 | One image is enough to reorder a passed message. It took a second fault. |
| X40 | With honest couriers, mail can arrive past its deadline by 2% and by the destination's slow clock. Only couriers.md says so. |
| S2, T7, T10 | A sole witness can move deadlines and ages. An honest one is right only to 2% of up to 6 hours. |
| I1, X38 | A key counts as new after its sender's keys are replaced. |
| I15, I20 | An alert is refused while the outbox is full, or open roll calls take its room. A corrected list is refused if the first has ended and failed for a name. |
| BU5, BU7 | A node that has lost its bulletins gives some cursors 503 while it catches up. |
| A3, U3 | A first start can wait for a friend, and refuses mail meanwhile. A restored node can wait for a later friend. |
| JN14 | A removed friend's copies stay for 30 days. |
| PE9, MEM3, MEM4 | Each of a person's messages counts 2 KiB more, and each awaited name 1.5 messages. A node's own mail can fill its inbox. |
| P11 | All pages share an eighth of the disk, so one can get under 8 MiB. |
| FW1 | `since` needs a token for each phone, and can repeat after a restart. |
| TK7, U15 | The Wi-Fi answers only private addresses and its own network by default. The setup link is not logged, and gives no backup over HTTP. |
| L1 | A command reaches a node of an earlier release only from that node's folder. |
| LK10 | At 1,200 bit/s and 1% airtime, a first text takes 50 minutes. |
