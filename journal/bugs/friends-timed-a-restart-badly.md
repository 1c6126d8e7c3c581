# Friends timed a restart badly (KA5)

## A nearer friend's answer opened the node

**Found by** a tester, with `nearer_friend_keeps_a_slow_clock_uncorrected`. A letter went out past its deadline, and an age was a day too high.

**Cause.** The node opened 2 s after a friend that had shared its power cut answered. Only the opening corrects the clock.

**Fix.** While the friends that have answered cannot time the restart, the others get the 10 s that a node with no date gives them.

**Cost.** After a blackout, a node with one friend back and another off opens after 10 s.

**Test.** `TestAFriendThatStayedOnIsHeardThoughAnotherAnswersFirst`.

## The reading was hours old

**Cause.** A friend's count is sure to within 2% of the time since its clock was read. After three hours, that hid a whole outage of three minutes.

**Fix.** New mail has the clocks read again once it is copied, if their readings are over 5 minutes old. A slow link waits longer, so that this takes about a ten-thousandth of it.

**Wrong guess.** A first form went by each link's rate alone. That made mail late among 13 friends on one channel of 32 kbit/s. The wait now also grows with the square of the friends.

**Rejected.** Taking the middle of the bounds. Clocks that really differ would fail mail early.

**Cost.** While mail flows, a new session with each friend and a note every 5 minutes. `covered` is false for that round trip.

**Test.** `TestAFriendTimesARestartAfterALongRun`.

## Short runs with no date counted for nothing

**Cause.** The clock was written down every 5 minutes, so a node that restarted more often never aged its mail.

**Fix.** It is written after each eighth of the uptime, from 10 s to 5 minutes, and at a stop.

**Test.** `TestAnAgeOutlastsARestartWithNoDate`, which now also pins the 5 minutes (KA79, and that part of KC21).

## The judge (KC13)

It excused any error once a clock had been set. It now allows an age only what it allows a deadline: the size and direction of steps that a node could not note, and time off with no believable date.
A first form failed seeds 13 and 22 of the limits, and 562298 of the search, whose ages a friend had corrected to under 2 s too low. That is the known issue below, so such an age may still be too low by 10 s and 2%.
The judge still does not ask whether a friend that stayed on was in reach.

## Left

- An age is too low by as long as the friend took to answer, which was 8.5 s in the script, and by 2% of what it counted.
- KA6, mail that turns up late, was only reasoned through. Its skew is found from the batches' headers before any friend's note is replayed, and would have to outlast those notes.
  Undoing a step that comes before the first write would spoil the common case, in which that step mends the clock.
- KA9, KA10 and the 50 ms of KC21 were not looked into again. The errors that were seen are under the judge's 1 s.
