# A letter that a later one has passed fails before its deadline

- **Found by** the fault search: seed 73102606, and seeds 1459, 3914, 10458, 12214, 16656 and 16983 of `--aim alerts`. (B2)
- **How it showed.** An offer gets no answer, and the disk is lost. A later letter to the same name is delivered. An old disk then brings the first letter back. Its client repeats the key, gets 202, and `expired` at once.
  In the other seeds, damage takes an alert's letter and leaves a later one. An upgrade did the same to an unfinished alert.
- **Cause.** The node cancelled a letter that could only arrive out of order. If the key had been repeated meanwhile, it also dropped the repeat, which was in order, and kept the first try.
- **Fix.** Such a letter is outrun: it stays `pending` until its deadline or a cancel, and holds up no other. A repeat of its key gives it a new number. Of two twins the later is kept if the earlier has been passed.
  An alert's letter is asked about first, as the lost one may have arrived.
- **Tried.** At first that state was only in memory. A destination that then lost its last took the letter out of order, so it is a record now.
  Letters of an old image waited too, and seed 83100534 of `--aim mail` then left one `pending` at its end. They fail early as before.
- **Cost.** One new kind of record. A sender learns of the failure at the deadline, and not at once. Until then the outbox says `turn`. The model has it in `outrun.go`.
- **Tests.** `outrun_test.go` in node and in outbox, `TestARepeatDoesNotFailEarlyBecauseItsFirstTryHasTurnedUp`, `TestARepeatKeepsItsPlaceWhenAFirstTryThatWasPassedTurnsUp`, and seeds 73102606 and 16983.

**It cannot arrive with no repeat.** In one history the lost disk had no letter, or is gone for good. In the other it has one that got 202, and comes back. A node cannot tell them apart, and must send later mail in the first (B6).
So in the second, order (B5) and the arrival of that letter within 30 s (T4) cannot both hold. Order stays. That is the limit "A lost place", and `TestLimitALostPlaceAnOutrunLetterFailsAtItsDeadline` pins it.

**Still open.** Those histories do not cover an alert whose letter is damaged while the later one has yet to leave (seed 77302269 of `--aim alerts`). That letter would need a number below the later one's, and a number is the mark of its record.
Numbering the later letters again changes their ids, and after damage nobody knows whether they have left. Neither was built.
Nor was a record that gives the letter a number just below the later one's. That mark may be another letter's, and the lost letter may have left under a different one, so it needs the model first.
The seed shrinks to a cut link, five messages, and damage to half of the records. The later messages arrive, and the name ends as a true `expired`.
The one small rule, to send the letter all the same, was tried on that seed. It then arrives after a later message, which is a wrong answer.

**Still early.** A destination can forget no later verdict until the letter settles. So it is cancelled once that is crowded, or 10,000 have followed, or else mail would stop.
Letters of an old image whose place is in doubt are cancelled as before. Their destination could still take them, and only a cancel prevents that. `TestALetterOfAnOldImageDoesNotFailBeforeItsDeadline` is expected to fail.
