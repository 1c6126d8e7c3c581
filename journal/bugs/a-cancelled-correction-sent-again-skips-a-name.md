# A cancelled correction that is sent again skips a name

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** The owner sent list A and correction B, cancelled B, sent B again, and cancelled A. A home on both lists got nothing. The second B got 202, though with `cancelled: true`, and the command exits 1.

**Cause,** by reading. `cannotReturnTo` looks only at later alerts (`heirs`), and here the earlier one goes on.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `correction_sent_again_skips_a_name` is expected to fail.
