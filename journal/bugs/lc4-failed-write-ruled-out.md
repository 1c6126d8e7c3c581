# LC4: a delivered letter became `expired` after a friend's write had failed

**Found by** the tester `t2-log`, on real processes. It is RC5 with EIO in place of a hang.

**Cause.** The failed write was offered from memory, which the reopening of the store lost. The keeper then answered as whole, and the write turned up later.

**Fix.** A shelf with a withheld write admits a loss.

**Test.** `TestAShelfWithAWithheldWriteAdmitsALoss`. **Cost.** That catch-up is in doubt, so letters under way can end `unknown`, as the tester's does.

## That made mail `unknown` with nothing lost

**Found by** a tester, with `friends_passing_sync_error_makes_mail_unknown`: one friend's syncs failed for 5 s as its owner lost a disk.

**Fix.** The store keeps the withheld records in memory, and the keeper offers their batches like those of any failed write. So the catch-up rules on them. The shelf admits a loss only if they could not be read.

**Test.** `TestAWithheldWriteThatCanBeReadIsOfferedInstead`. **Cost.** The memory of one write for each such log.
