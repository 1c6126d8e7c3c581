# K13: a cancel showed before it had a copy

- **Cause.** A cancel wrote the same lapse as a deadline, and lapses show from the node's own disk, to be on time. A deadline passes again after a lost disk, but a cancel does not. So a letter that had shown as `unconfirmed` was sent after all. So it was with alerts.
- **Fix.** A cancel is a record of its own, which stops the letter at once. The lapse is written when that record is confirmed, or at the deadline if that comes first. The call answers when the lapse is confirmed too.
- **Cost.** One more small record for each letter, and one more round trip to a friend for the call.
- **Not taken.** To hold the lapse back in the list of outcomes would hold up every later deadline. To do nothing until the copy is made would let a large letter go on leaving over a slow link.
- **Left.** With no friend that can write, a cancel is confirmed from one disk, as an offer is. That is the limit "done alone".
- **Tests.** `TestACancelOutlivesALostDiskFromTheMomentThatItShows`, `TestADeadlineShowsOnTimeWhileACancelWaitsForItsCopy`, and `without/cancel-when-safe`.

**N12.** `cancel` also said that a copy "may have reached" a mistyped name. The answer now has `never_left`. The state stays `unconfirmed`, since on an old image only the destination can know.
