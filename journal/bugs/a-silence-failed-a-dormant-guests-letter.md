# A short silence failed a dormant guest's letter

- **Found by** `storm_suite_rig.py --seed 8207`, town `drown-and-more`, on real processes. It had passed for the known issue of a dormant person's mail.
- **Showed as** a letter with an hour left that waited for `room`, and expired 11 s after its half-open destination had paused for a second.
- **Cause,** as the simulator shows it; the record's states fit. The letter had asked for couriers. At the first timeout it came back from its siding for them, and such a letter cannot step aside again. It then left, held up other mail, and was cancelled.
- **Fix.** A letter stays aside while its destination is known to be half open, where no pouch is taken anyway. That only removes a step, so the models are unchanged.
- **Test.** `TestALetterThatAskedForCouriersStaysAsideWhileAHalfOpenNodeIsSilent`.
- **Cost.** If that node then goes off, couriers do not get the letter until its sender has heard that the node is whole.
- **Left.** A letter that couriers took before its sender knew of the loss can still fail so.
