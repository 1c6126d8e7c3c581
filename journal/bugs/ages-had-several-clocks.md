# After a half-open start or a wrong date, some records had wrong ages (F141, KW5, KS12)

**Found by** testers: `reused_name_gets_no_mail_after_its_node_was_half_open`, `waiting_mail_expires_early_after_half_open_with_another_date` and `half_open_node_with_another_date_passes_a_letter_that_it_has_in_hand`, and seed 40323 of `roles`. The rest came from listing every stored reading.

**Causes.** Each user corrected its readings by hand. A person's row had no correction. A pouch, an alert's later deadline, its trace and a spent key ignored what a friend showed late. A half-open log went by the date alone, and took its own note for one that had timed the outage. A skew lacked the margin that a plain restart leaves, so a letter failed 5 ms early (`flood` 3000000873).

**Fix.** [One correction](../half-open-room-and-time.md#time). A handover that 0.7 left ahead of the clock is dated again at the next opening, by its date if it has one.

**Tests.** The last two scripts, `TestASecondLossMakesNoLetterYounger`, `TestAFriendThatIsHeardLateTimesAHandover`, `TestAHandoverThatIsDatedAheadHeals`, `TestAFriendThatIsHeardLateTimesACouriersPouches`, and the plot "another date" of the search's floods. The alert's two times and the spent keys have no test of their own.

**Cost.** A trim may write a person's row with another time.

**Still open.** A letter from 0.5 has no postmark, so it can expire just after a name has passed on. That stays a known issue.
If the date steps while the node is half open, and trims drop the batches from before that, the step counts as time since the loss until a friend corrects it. In `flood` 2000200240 one did, to within 2.5%.
