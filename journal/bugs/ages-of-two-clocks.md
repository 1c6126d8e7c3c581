# Ages were wrong after a log's clock had started again

**Found by** search seeds 980001653 and 980008385, with ages 26 s and 24 s too low. All figures are from the simulator or scripted tests.

No clock was set and no link was uneven, so neither is [unmeasured time](../limits.md#unmeasured-time). The node had the batches that show the right age.
In both, the destination lost its disk, gave up a friend and found no batch, so its log's clock started at 0. The friend then came back with mail that the old clock had timed.
[Such a batch has a skew](ra4-late-mail-outlives-its-deadline.md), which mends its times. That rule had three gaps. Each can be as large as the old log's age, which in a real town is months.

| Gap | Cause | Now |
|---|---|---|
| 980001653: a record that the log has twice | The late batches had an entry and a trim's copy of it. Trimming the first mended its time, and gave it a home with no skew. Trimming the second took that copy's old bytes with the new home's skew. | A trim says where it read the bytes, and the skew is that place's. Letters, alerts and parcels are written from memory, and were right. |
| 980008385: the late batches have the new clock | After further losses only the first term was known, and the later ones were kept as a tail. The clock was set by their last batch, but only late batches got a skew. | The batches that the log already had get one too. It is measured only where a term begins with another boot, so a time of day that was set within a term does not count. |
| The late batches' clock is behind | The log went on from the old clock, and then mail of the new one turned up. A skew was never negative. A letter of 5 minutes showed 66. | A skew can be negative, for a term that the log has not come from. |

The third was found by asking what else the rule assumed. The last two move deadlines as well as ages.

**A negative skew must not bound an age.** It rests on the time of day, and a letter that seems younger than its destination's era may be taken again. So the witness ignores the notes in such a batch. Without that, a letter of 2 hours was "at most 64 minutes" old.

**Not taken.**

- A negative skew for every late batch. Where the log has come from that term, its clock has carried on, and a gain only shows that the time of day was set back.
- Comparing all terms, late or not. That would count again a jump that the friends' clocks had taken out.
- Naming the clock in each batch. It would leave no guess about which terms share one, but changes the store.

**Tests.** `TestAgesAreRightAfterALogsClockHasStartedAgain` has the seeds, `TestAgesAreRightWhenMailOfTwoClocksComesTogether` the third gap, and `TestNoBoundRestsOnATimeOfDayThatMakesALetterYounger` the witness. Each fails without its rule.

**Searches.** With 20 dice for each of the two seeds, 24 of 40 runs had a wrong age before, and none fails now. `search --aim limits --from 991000000 --seeds 1500`, and 500 more seeds in which a friend returns, had no loss or wrong answer. Thirteen were late or slow, as they are without the change.

## A time of day that was set

Only the time of day links two clocks. A step of 10 minutes anywhere between a late letter and the log's last batch made an age of 67 minutes read 77 or 57, and moved deadlines as far.

| The step was made | Could the node know? | Now |
|---|---|---|
| While it ran, before the loss or after the new log's first write | Yes: two batches of one clock show it. | Fixed |
| While it was off, and so were all its friends | No | [Unmeasured time](../limits.md#unmeasured-time) |
| While it was off, and a friend stayed on out of reach | Not at the start, but once that friend is back | Known issue |
| While it ran, before the new log's first write | Yes, but no batch shows it. | Known issue |

A step whose batch was lost with the disk is like one made while off.

**Fix.** Skews are found from dates without the steps that lie within a term. A batch with no plausible date borrows one from a neighbour on its clock. Nothing new is stored.

**The limit's histories.** The node and its friends are off for an hour. Or for 10 minutes, and its clock is set 50 forward. Or for 110, and it is set 50 back. The disks and the node's dates are the same, and all monotonic clocks are new. The dates count, as at any restart.

**What the fix costs.** A clock that goes wrong in the gap, and is mended after the first write, used to give the right age, as the two steps cancelled. It is now out by the step. Its batches are those of a clock that was wrong all along and is mended while the node runs, which is what the manual advises. The old result stays where the new date is implausible or earlier than the last, as on a board with no battery.

**Also found, in ordinary mail.** Both are older than this fix, and are one known issue.

- A destination is off for 10 minutes, its clock is set by an hour, and its friends stay on. An age of 10.5 minutes reads 70.5, or 0.5. [The witness](kb22-clock-set-forward.md) takes no notes for unread mail, and mends only a step forward.
- With no plausible date, a restart loses the running time since the last batch: 62 minutes read 3 s. The clock is written down only while a deadline is ahead.

The second is now bounded. A cure for the first [was built, and is not in](#a-restart-with-a-wrong-clock).

**Tests.** `TestAClockThatIsSetWhileItsNodeRunsAgesNoLateMail`, `TestAClockThatIsPlainlyWrongForATimeAgesNoLateMail` and `TestALetterThatTurnsUpLateKeepsItsDeadlineThoughTheClockWasSet` fail without the fix.
`search --aim limits --from 993000000 --seeds 1000` has the same totals with it and without: no loss, no wrong answer and two slow seeds. So it shows no harm, and no gain either.

## A restart with a wrong clock

**Fix.** With unread mail and no plausible date, the clock is written down every 5 minutes, if the disk has room. A restart then loses no more running time than that. A node with a date writes nothing more.
`TestAnAgeOutlastsARestartWithNoDate` passes. `TestARestartWithNoDateTakesNothingFromAnAge` asks for those minutes too, and is expected to fail.

### Friends as witnesses for unread mail: built, and left out

- With unread mail, the witness's note joins a batch that is filling anyway, unless that goes ahead of others or past a friend's share. It causes no sync. It has about 15 bytes a friend, and is due once a boot, after a friend's restart, and every 6 hours. That alone mends a step forward.
- If every witness says that more time has passed than the log's clock has counted, that clock gains the least that they are sure of.

`TestFriendsThatStayOnKeepAnAgeRightThoughTheClockIsSet` passed with those. Making up time needed six guards.

| Danger | Guard |
|---|---|
| Time off is promised to count towards a deadline only if the clock can be believed. The first draft broke `TestDeadlinesAndClocks`. | Nothing is made up while the node has letters to send or carry. |
| An earlier restart missed the time, and letters have been taken since. | The note must be of the boot that wrote the last batch. |
| The node slept and its monotonic clock stood still, as it may outside Linux. | A note ends with the date at its readings. What the date gained from then to the last batch is not made up. |
| A friend lies. | The least count is taken. Against a date that has counted some time off, it takes two friends. |
| Late batches have another clock. | Nothing is made up across a catch-up, so mail that turns up late gains nothing. |
| An era's age would grow with the clock. | Nothing is made up once the witness has read that clock. |

**Measured.** `search --from 994000000 --seeds 1500` had no loss or wrong answer, and the same five slow seeds as without it. With a draft that wrote the same notes, three storms of 1,000 nodes had p99 358, 371 and 420 ms, against 356, 368 and 431.

**Why it is not in.** The riding note changes the luck of `TestABacklogDrainsNearlyAsFastAsTheKeepersCanCopyIt`, whose case of slow links wants the slower sender to get 0.70 of the faster one's rate on seeds 1 to 3.

| Seeds 1 to 40 | Mean share | Mean kbit/s in all | Under 0.70 |
|---|---|---|---|
| Without the notes | 0.857 | 472 | Seed 10, with 0.652 |
| With them | 0.857 | 472 | Seed 2, with 0.696 |

So the uneven share is older than the notes. It is no single stall: in both seeds the nearer sender gets 6 or 7 letters through in each 4 s, and the other 9 to 11. Its cause was not found, and it must be mended first. A test of the mean would pass, but is looser for one seed, and was turned down.

**What it would leave.**

- Friends that have restarted since the node's last write are in no note. The cure is a write at nodes with a right clock.
- A step back while outgoing mail waits. The cure is a stored offset for ages alone.
- Clocks may differ by 2%, counted from a reading that can be 6 hours older than the note. A smaller error is not seen.
- A new cost: if every witness lies, or has slept with its clock stopped, a receiver with a right date leaves its time off out of an age. Senders run that risk already.
