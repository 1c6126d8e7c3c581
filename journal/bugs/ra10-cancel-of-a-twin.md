# RA10: a late disk undid a cancel that a friend had stored

- **Found by** the tester `t2-record`: `late_mount_undoes_a_copied_cancel.py`. A keyed letter was accepted in a blackout. The node booted once without that disk, and the key was repeated and cancelled. With the disk back, the letter was `pending` again and was delivered.
- **Cause.** Of two letters with one id the earlier is kept, and all that the log said of the later one went with it, but for a final outcome.
- **Fix.** The one that is kept inherits the other's cancel or deadline.
- **The same mistake elsewhere.** It also inherits that the other has left. Without that it went to a destination that had taken the repeat and then lost its history, and arrived twice.
- **Tests.** `TestTheCancelOfARepeatHoldsWhenItsFirstTryTurnsUp`, `TestARepeatThatLeftIsNotTakenAgainWhenItsFirstTryTurnsUp`.
- **Cost.** The list of outcomes gives `unconfirmed` a second time.
