# RD5: a repeat fails on the deadline of its lost first try

**Found by** the core's tester, on real processes. (B2)

**How it showed.** A data disk is away, and a key is repeated with 24 hours to live. The disk comes back after the first try's deadline, and the letter fails at once.

**Cause.** Of two twins the first is kept, for its place in the order, and it kept its own deadline. Alerts had the same mistake (RC10).

**Fix.** It gets the later deadline.

**Left.** A first try that was already `unconfirmed` on that disk stays so, and takes the repeat with it. The node has told one client that the letter is cancelled, and another that it is pending, under one id.
Sending a cancelled message harms more than an early failure that is reported. `TestARepeatDoesNotFailWithAFirstTryThatWasCancelled` is expected to fail.

**Cost.** A client that made only the first try learns of a failure at the later deadline.

**Test.** `TestARepeatKeepsItsDeadlineWhenAnOverdueFirstTryTurnsUp` failed before.
