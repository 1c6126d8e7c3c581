# During an alert's cancel, a letter was failed in the alert and then pending by id

**Found by** a tester, in a storm on real processes, and then with `cancelled_alerts_letter_goes_back_to_pending.py` (5 of 12 letters).

**Cause.** The alert showed a name as failed once its own cancel had a copy. The letter fails a step later, when its lapse or its outcome is stored.

**Fix.** For a letter that ends with the cancel, the alert shows the letter's own state. The answer to the cancel already waited for that. Failing the letter sooner was not tried: one whose outcome is already written gets no lapse.

**Not changed.** A cancelled list shows as failed a letter that its correction keeps pending. To follow the letter there would make it pending again in the old list when the new one is cancelled. A cancel from an earlier boot also keeps the old rule, as that boot may have shown the failure.

**Test.** `TestALetterFailsInItsCancelledAlertNoSoonerThanByID`.

**Cost.** Until its cancel is answered, a cancelled alert can count names as pending.
