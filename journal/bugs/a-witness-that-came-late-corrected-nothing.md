# A witness that came late corrected nothing (KL29, KA6, KJ22)

**Found by** a tester, with `start_alone_voids_the_next_restarts_witness`. After one short run with no link, a letter of 48 s was said to be 18 s old. With the clock two hours ahead, one of an hour failed after 47 s.
Two admitted cases had the same cause: a friend that is heard more than 10 s into a start (KL29), and one that brings back a lost disk's mail late (KA6).

**Cause.** A witness could only set the log's clock, which all mail shares. That is right only before anything has been timed by it, so only as the boot right after the note opens.

**Fix.** When a friend is first heard, each note that has its clock is compared with it. If they differ, one record says how much older or younger the mail of that boot is, and all before it. Later mail keeps its times.
A trim writes the new times, so the record applies only to batches before it. A friend that has slept counts too little, so it can take away only what lay between boots.
A start also drops a time off that is longer than all that the friend has counted.

**Rejected.**

- Setting the clock by an older note. After a blackout of five hours and a run alone, a plain restart would fail that run's fresh mail.
- A skew on each batch, as for late mail. A record that was carried forward in the run alone would be missed, and each batch would need more memory.
- Replaying the log anew. Offers that are under way would end in doubt.

**Tests.** `TestAWitnessThatIsHeardLateRetimesOnlyTheMailThatItKnowsOf`, `TestALetterFailsOnceALateWitnessShowsThatItIsOverdue`, `TestAFriendShowsAJumpAfterASmallerOneThatNobodySaw` and `TestAFriendThatHasSleptTakesNoRunningTimeFromAnAge`.
The first replaces `TestAClockThatIsSetAsADiskIsReplacedAgesNoLateMail`, an expected failure whose rig had no witness. That asked for an hour to within 1 s, which the third pair below rules out.

**Cost.** About 40 bytes for each such correction. A lying friend can now move the ages of earlier boots' mail when it is first heard, and not only at a start.

## What is left

| Case | One history | The other | Side |
|---|---|---|---|
| Mail that a run alone accepted | The clock stood for an hour before that run, and the next restart took no time. | The first restart took no time, and the clock stood for an hour after that run. | The disk and the friend's clock are the same. The node's own clock counts, so fresh mail does not fail. |
| Mail that fails or leaves before the witness is heard | The node was off for two hours, and its friend never returns. | Its clock jumped by two hours, and the friend returns in a minute. | They are the same until then, and a failure is due within 2 s. It stands. |
| An age that is too low by 2% of what a friend counted, and the wait for its answer | The friend's clock is true, and its answer was held up. | It runs 2% fast, and the question was held up. | The least counts, so no mail fails early. |

These have no such proof:

- A crash with no date and no witness loses the time since the clock was last written. Writing it every second would wear a small board's flash, and the time off is unknown anyway.
- On slow links a friend's clock is read only every 6 hours, which widens the 2%. Both stay a known issue.
- What a courier holds for others, and the time since a name passed on, are not retimed. The limit "Unmeasured time" covers both.

**KJ22** is stale: its fix is [in](friends-corrected-no-ages.md), and `TestFriendsThatStayOnKeepAnAgeRightThoughTheClockIsSet` passes.

**On real processes,** a storm of six nodes with 21 restarts under wrong clocks (seed 1515) had ages 2 to 4 s too low, in 491 reads before this fix and 433 after.
[Counting from when the question left](a-late-answer-timed-a-restart-vaguely.md) made that 282 in one run. It was left out, as seed 90 of the survey is then late.
