# A courier's earlier loss made later mail `unknown`

**Found by** a tester (a model): `couriers_earlier_loss_makes_later_mail_unknown`. It is a regression of 45609a01.

**Cause.** The sender first heard of the loss in the reply to its next offer. It charged the courier with the new pouch before it took in that reply, so the loss seemed to cover letters that had not left.

**Fix.** It takes in the reply first.

**Test.** The script. `TestACouriersLostDiskMakesNoLaterLetterUnknown` has the same history in the simulator. `kl26_image_alone_calls_a_read_letter_expired` still holds with `FAULT_CASE=stated`.

**Cost.** None.
