# LC4: a delivered letter became `expired` after a friend's write had failed

**Found by** the tester `t2-log`, on real processes. It is RC5 with EIO in place of a hang.

**Cause.** The failed write was offered from memory, which the reopening of the store lost. The keeper then answered as whole, and the write turned up later.

**Fix.** A shelf with a withheld write admits a loss.

**Test.** `TestAShelfWithAWithheldWriteAdmitsALoss`. **Cost.** That catch-up is in doubt, so letters under way can end `unknown`, as the tester's does.
