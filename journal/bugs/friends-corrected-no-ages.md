# A friend that stayed on corrected no ages, and no clock that was behind (F71, KA5)

**Found by** testers, with `ka5_age_is_wrong_after_a_restart` and `friend_does_not_correct_a_slow_clock`. A letter of 22 s was said to be an hour old. After a power cut with a saved clock, a letter was sent past its deadline and shown as fresh.

**Cause.** The witness took no notes for unread mail, and could only take time away.

**Fix.** It takes notes while there is unread mail. If every witness has counted more than the log's clock, that gains the least of their counts, with a date or without.
The note must be of the last batch's boot and term. A node that finds a friend's clock ahead of its own count has slept, and takes a new note, so that its sleep is not made up later.

**Wrong guesses.**

- The first note asked to be safe at once. Entries that fitted at no friend then got marks, and were not sent again after a lost disk. It also cost a slow channel too much. The note now waits for whatever else needs it.
- A date in the note was to show sleep. But a clock that was set forward after the note looks the same, and boards with a saved time do that at each start.

**Tests.** `TestFriendsThatStayOnKeepAnAgeRightThoughTheClockIsSet`, `TestAFriendShowsThatAClockStoodStillWhileItsNodeWasOff` and `TestANodesSleepIsNotTakenForTimeSwitchedOff`.
`TestDeadlinesAndClocks` demanded a late failure after a boot with no date, though friends had stayed on. It now plays each case twice: with friends that restart, as before, and with friends that stay on, where the failure must be on time.

**Cost.** A node with unread mail writes a note at each start, at each friend's restart, and every 6 hours. If all its witnesses lie, they can make its waiting mail fail early.

**What it leaves.** A witness is sure only to within 2% of the time since its clock was read, which can be 6 hours. KA6 and the uneven shares of KA59 were not looked into.
