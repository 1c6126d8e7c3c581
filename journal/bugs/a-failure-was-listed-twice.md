# `unconfirmed` is listed twice after a lost disk (KL6, open past 32)

**Found by** a tester's fuzzer on real processes, twice. The manual allowed it only for a node that was alone, but there a friend was on.

**Cause.** A lapse is listed once it is on the node's own disk, since a failure is due within 2 s. If that disk is lost before a friend has the lapse, the letter lapses again in the next term, at a place that no cursor has passed. Both rows are true.

**Tried.** Listing a lapse only once it is Confirmed. Of 400 seeds aimed at mail, from 1510000000, 7 were then late, against none. In two that were read, the failure came 3.5 and 6.7 s after its deadline. It does nothing for a node that is alone.

**Not built.** A cursor could carry the deadline of the last lapse that it has passed, so this is no limit, and it has left "Done alone". But twins, alerts and late witnesses all move deadlines, and late mail has some that never lapsed.
Each mistake there would hide a failure for good, which is worse than a repeat.

**Fix.** A cursor names the last 32 letters whose lapses it was shown with no copy, as the inbox's cursors name entries. Their lapses are not listed to it again.
A name is a hash of the letter's number and rests on no deadline. So it hides only a row that this reader has had, and never a final state.

**Cost.** Such a cursor is up to 259 characters longer. If a cancel is undone by a lost disk, a reader that saw it is not told again when the letter passes its deadline.

**Left.** A reader that has had over 32 such lapses can get them all again. So it can if every friend that had the copy loses its disk too.

**Tests.** `TestAFailureWhoseCopyIsOnItsWayIsListedOnce` now passes, and also checks that unread failures are still listed. `TestManyFailuresWhoseCopiesAreOnTheirWayAreListedOnce` is expected to fail.
On real processes, with the friend off at the deadline, a reader got `unconfirmed` twice before the fix and once after it.

## A letter that waited for a full person

**Found by** a tester, with `failure_for_a_full_person_is_listed_twice`. Such a letter gets a new number as it lapses, and another after the lost disk.

**Fix.** The cursor names its first number too. The ledger has no field for that, so the outbox remembers up to 1,024 in memory.

**Weighed.** The id needs no memory, but would hide the failure of a later letter with the same key.

**Left.** Such a letter takes two of the 32 names. It is still listed twice if it settles, and the sender restarts or forgets that number before the reader asks.

**Tests.** `TestAFullPersonsFailureIsListedOnce`, and the one after it, which is expected to fail.
